# The hub never saw the independent runs' bounds (J5, J8, K7)

**Found by** sweeps of hard graphs. After [several runs at the hub](a-sample-tips-close-choices.md), about 3% of small rounds still broke the Quality promise. ARI is the adjusted Rand index.

## Two causes

| How it showed | Cause | Fix |
|---|---|---|
| Most breaks were against the textbook or the regularized run | The hub made neither | It makes both on its sample, where they are cheap and none of its own runs has k communities. If its choice uses over half of an allowance, it takes a run that does not, and one of its own if it can. |
| Up to 14 times `central`, with chains and k too high | Chains get spare labels only among clear communities. A sample lowers clarity by up to 0.17, on a scale where 0.5 is clear, and no lean tipped that choice. | Runs that lean to small clusters cut up half of each chain even among faint communities. The other half is then within twice a whole chain's conductance, and the pieces within twice that of even ones. |

`central`, the factor, the references and all messages are unchanged.

## What was tried

Tuning used 1,000 small graphs, 27 of which broke a bound. These rows were simulated from the saved runs of their sparsifiers, with refinement on the whole graph in place of the banks. All include the first row's change.

| The hub | Any break | `central` | Regularized | Textbook | Grain | Lost over 0.3 of ARI |
|---|--:|--:|--:|--:|--:|--:|
| Cuts whole chains evenly in leaning runs | 27 | 4 | 6 | 19 | 0 | 0 |
| With `EASY_STRAIN` at 0.5 for 0.25 | 28 | 4 | 7 | 19 | 0 | 0 |
| At 0 | 26 | 4 | 5 | 19 | 0 | 0 |
| Makes and refines the independent runs whenever it is in doubt | 23 | 3 | 0 | 7 | 13 | 21 |
| Only if no run has k communities | 16 | 4 | 0 | 10 | 2 | 7 |
| And does not refine them | 15 | 4 | 0 | 10 | 1 | 7 |
| And takes one only within half of each allowance (kept) | 14 | 3 | 0 | 11 | 0 | 6 |

`EASY_STRAIN` stays at 0.25. Two rules for chains failed before the halves:

- Even pieces in the leaning runs mended two breaks against `central` and made two, of 2.7 and 4.3 times. There `central` had kept the chains whole.
- Leaning runs that ask for a clarity of 0.45 mended those two and made none in tuning, but only moved the edge. Eight towns with 33% of payments leaving, five chains and k = 24 then broke with 8 seeds of 10, and before with none.

On that shape with 28 to 40% leaving, 6 of 25 whole rounds broke before, at 11 to 13 times `central`. With halves none does, and the worst is 1.5.

## On new graphs

These are whole first rounds in one process, judged by the independent checker's functions with a faster eigensolver. Nothing was tuned on these seeds, but the shapes are those of tuning. No proof was sought to excuse a break. Cells have the breaks and the worst ratio.

| 1,000 small graphs | Any break | `central` | Regularized | Textbook | Grain | ARI |
|---|--:|--:|--:|--:|--:|--:|
| d9597748 | 37 | 5; 5.1 | 6; 2.6 | 29; 121 | 2; 0.988 | 0.819 |
| Now | 30 | 5; 5.1 | 3; 2.2 | 24; 121 | 2; 0.988 | 0.815 |

Seven rounds were mended, and none broke that had held. That is half of the gain in tuning. The halves mended none of these, as none lay on that edge. Large graphs were not swept again: the independent runs are not cheap there, but the halves apply.

## Cost

**Five of the seven mended rounds now have an ARI of 0,** where they had 0.6 to 1.0. They publish [the textbook's partition](chains-and-the-textbook.md). Four other rounds lost 0.05 to 0.17, and seven gained over 0.05. None of the 433 with k planted clusters changed its ARI.

The two runs took 0.3 s in the mean, beside 1.4 s for the hub's own, on one core of a busy machine. They may take 16 MiB of vectors at the first rank, which is about 8,700 accounts at k = 20.

The stand-in at k = 2,000 has an ARI of 0.9969 in one run, [as before](a-sample-tips-close-choices.md#cost). It was not timed again.

## Still open

**The aims of no break against `central`, and of under 1.5% in all, are missed.**

- Eighteen of the 30 breaks have [chains](chains-and-the-textbook.md), and seven have rings with most of the money.
- Three of the five against `central` have such rings, one has chains and one leaves. In two, `central` joins heavy rings to towns, which lowers the towns' conductances, and the hub gives the rings labels of their own.
- Towns around shops lose grain when k is too low and many payments leave. Of 340 small shapes screened with `central`, one broke. Rounds on it break with 1 seed of 25, at 0.886 of the regularized run's grain, and with none of 5 at 20,000 accounts.
  The earlier large graphs with shops were not kept, and 16 new ones held, so we cannot say that their cause was the same.

**Tests.** In `RivalDraftsTest`: `equalAmountsKeepTheRegularizedRunsBoundOnAnyTeam` (2.2 times before), `chainsAmongNearlyClearTownsKeepTheBoundWhicheverWayCentralGoes` (11 to 13 times), and `mixedTownsAroundShopsKeepTheGrain`, a known bug.
