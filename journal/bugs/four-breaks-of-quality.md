# Shops, faint towns and a bound that the hub saw broken (K5, K7)

The contest that this page describes has since been replaced: see [one solver](../one-solver.md).

**Found by** sweeps of random hard graphs. [An earlier attempt](one-draft-is-unstable.md) made three of these changes at once, and was dropped. Here each was measured against 0363175b, on 1,200 rounds of tuning or the shapes among them that it can touch.

| How it showed | Cause | Fix | Alone |
|---|---|---|---|
| 0.69 of the least grain among shops | A shop that serves several pieces of a town passes for a processor. Its customers then followed their lesser payments into large clusters | An account that pays a processor joins a larger cluster only if that gains grain, by its true weights | Rounds with a break fell from 12 to 3 of 241 |
| Up to 21 times `central`, which fused towns beside chains | It had cut the chains short, and short ones started no sketch | On a small graph they do | Breaks fell from 5 to 0 on 40 seeds of that shape. No verdict changed on 240 other graphs with chains |
| 0.87 of the least grain with ε = 0.99 | The hub stayed near a fused draft with 78% of the best merit, in case `central` took it | Only drafts with 90% count | One more break against `central` and one of the grain in 1,200; see below |
| Up to 3.6 times the regularized run, with k too high | No entry was near both that run and `central`. The hub saw it, and published | With spare labels and no groups, it refuses | Of 2,000 fresh rounds it refuses 6, and 4 of them would have broken the bound |

**The new break against `central`.** Rings had taken its first draft's labels, and only the hub had cause for a sketch, so `central` did take the fused draft. Now every contest on a small graph has a sketch, which
includes the second fix. With both changes that break is gone, and on 480 rounds one of the grain went and one came, on a later night. On twelve graphs of 20,000 or 40,000 accounts, eleven with ε = 0.99, breaks of the grain fell from 3 to 0.
A large graph still has a sketch only for cause, so the two runs may part there in this way. None of the twelve did.

**All together**, on 1,000 fresh rounds:

| | Any break | `central` | Regularized | Textbook | Grain | Refused | Rand index | `central`'s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0363175b | 44 | 2 | 3 | 27 | 16 | 1 | 0.832 | 0.843 |
| Now | 35 | 2 | 0 | 23 | 10 | 4 | 0.832 | 0.843 |

No round has a break that it did not have before. On another 1,000, without the refusal, rounds with a break fell from 45 to 40.

**What failed.**

- Asking every move of a processor's customer to gain grain kept accounts in the clusters of true national merchants. With the right k, 24 of 127 rounds lost over 0.03 of their Rand index; with the rule for larger clusters only, one does.
- Judging that gain by the quieted weights left 0.77 to 0.95 of the least grain.
- Trusting any entry with 97% of the leader's merit took breaks of the grain from 13 to 6 in 481 rounds, and those against `central` from 3 to 5: a sample flatters the pieces of crisp towns. Waiving only the test of clearness for it gave 12 to 7, and 2 to 4.
- Refusing only where the winner has scraps spared the two sound rounds, and published four that broke the bound.

**Still open.** Most breaks of the grain are close or faint towns. The hub often has them as a reserve, but on its sample they cannot be told from halves of noise. In others neither run finds them.

**Cost.** On these small graphs `central` takes a sixth longer, and a round as long as before. Refinement keeps one more tally. About one round in 330 more is refused.

**Test.** `LooseEpsilonTest`, and in `RivalDraftsTest`: `piecesAroundShopsKeepTheGrain`, `sparseMixedTownsBesideChainsKeepTheBoundAgainstCentral`, `mixedTownsBesideRingsKeepTheBoundAgainstCentral` and
`aRoundThatWouldBreakTheRegularizedBoundIsRefused`. Three tests there show what is open.
