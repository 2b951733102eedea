# Thinning edges between banks

The graphs and the harness are those of [the sparsifier](sparsifier.md).

**Problem.** In its payer's share a ghost is nearly a leaf, so sampling by the share alone keeps a
boundary that grows with the transfers. And once the boundary is thinned, no bank can measure the
whole error: up to eight peers change the weight at an account, and its own bank sees none of it.

| Boundary edges kept a vertex | 1× | 16× | 64× |
|---|---|---|---|
| By the share alone | 1.82 | 15.3 | 32.5 |
| With the cross-bank bound | 1.18 | 2.43 | 2.65 |

## The route

A prototype bounded R(u, v) by each end's resistance to its bank's bulk, and left out the leg between
the bulks. We changed three things by reasoning, before any run.

- **Resistances are within a share, not within a bank's inner graph.** With banks assigned by hash the
  inner graph has 1.6 edges a vertex and vouches for nobody. Shares are disjoint too.
- **The middle leg is the least t + 1/W(t)**, where W(t) weighs the boundary edges whose ends are
  within t of the bulks. Plain 1/W would let one heavy ring between two remote corners vouch for all
  other edges between its banks.
- **Inner edges never use the route.** We considered joining all ghosts of a peer to one node and
  sampling that model graph. But a thousand ghosts behind one weak cut would then count as a thousand
  routes. The model is used only in the measurement, as a ground at each ghost.

The bulk is the component with a majority of the share's edges. That needs no second search, and a
bank in pieces simply has none.

## The allowance at a ghost

The ghost's row is sampled systematically, so one bank errs there by about one quantum at most. All
peers together get 0.55 of what is left of ε after rounding. We began with 0.75: on the stand-in the
banks measured at most 0.446, and the merged graph reached 1.491, at accounts where one raised
incoming edge met a noisy inner row. That is the error that no bank sees, and it set the margin.

**Who shares the allowance.** Most ghosts have one or two paying banks, not eight, and the payee's
bank knows how many. We built classes that included that count (until b94d122), expecting to save 30%
of the boundary. Against them stood a plain class, with each of eight peers taking a quarter, since
independent errors add in quadrature.

| Edges a vertex, and the merged range | 500k | 16× | 64× |
|---|---|---|---|
| Class times a share for its payers | 5.04, 0.61–1.43 | 10.08 | 11.86 |
| Plain class | 5.17, 0.60–1.38 | 9.65 | 10.99 |

The count saves 12% of the boundary on sparse graphs, where bytes are to spare, and spends the margin
to do it. On dense ones it loses, because the payer cannot tell a weak account from a popular one and
must assume the worse. The plain class also reveals less and need not wait for alignment. It won.

## Fitting at the boundary

A ghost must not be fitted to its degree in the share: its raised edge stands for other ghosts'
dropped ones. We first froze all boundary edges for that reason. But one account in twenty deals
mostly with another bank, so it went unfitted. At 64× those accounts measured 0.46 to 0.55 and set off
repairs, and the real cluster sent 1.17 to 1.23 times the bytes of 16×, against a target of 1.15. The
payer's end now moves boundary edges and the ghost's does not. With the plain class, that gave 1.09.

## When most pairs cross

With banks assigned by hash, the merged error was only 0.13 at 11.8 edges an account, where one bank alone would keep 5.2.
The aim was 25 bytes an account for a whole round, which leaves the edges and classes about 20. **That was missed.**

Unless stated, figures are from one seed at ε = 0.5, with 15.5 pairs an account ("dense": 44.5). Bytes are the coded pages, plus the
entropy of what banks tell each other.

**The cause.** I expected the allowance at ghosts and the slow resistances. Switching terms off, on 100,000 accounts:

| Edges an account | 9 banks | 48 banks, of Zipf sizes |
|---|--:|--:|
| All terms | 10.8 | 13.3 |
| No slow resistances or crossing | 10.6 | 12.9 |
| A tenth of the factor for ghosts | 9.6 | 12.8 |
| Both | 9.4 | 11.6 |

So it is the local resistances. A share has half of an account's pairs, and most of those end in ghosts that lead nowhere. By arithmetic it shows
a fifth of the account's conductance. Mirrors would show more, but no weight may depend on them.

**Support.** A payer's bank can tell the payee's how well it holds the account. On 60,000 accounts, with support valued at the middle of its step:

| What an account's conductance counts | Edges | Dense | Merged range on cliques |
|---|--:|--:|---|
| Its own share | 10.9 | 17.6 | 0.65–1.35 |
| Also an eighth of its ghosts' classes; no new message | 10.7 | 17.3 | 0.63–1.37 |
| Its ghosts' classes and its payers' conductances, in full | 8.3 | 11.1 | **0.13**–1.40 |
| An eighth of each | 9.3 | 12.6 | 0.60–1.40 |
| A sixteenth of each | 9.7 | 13.3 | 0.61–1.40 |

The full count, with 0.6 of the factor for ghosts, kept 7.0 edges at 0.64–1.34 on the payments graph, and would have met the target. It is wrong.
The *cliques* are sets of eight accounts at eight banks that pay each other heavily. Each member counts all the others' edges as its own,
so the set's whole cut gets the few quanta of one account. No share shows such a set, and every bank measured about 0.40. From inside a bank it looks just like
an ordinary account with heavy payments, so the cap of an eighth must hold for all. These variants were switches, and were not committed.

**Ghosts' classes are not counted at all**, although that costs 0.1 to 0.2 edges. Two employers who pay the same thousand accounts would each get the
other's support back a thousand times. We found that by reasoning, not in a run.

**Support is rounded down.** On a dense graph of equal amounts all eight peers err by a whole quantum, and support has no slack:

| A code stands for | Edges, dense | Dense and equal amounts: edges | Highest merged ratio |
|---|--:|--:|--:|
| No support | 17.6 | 26.9 | 1.27 |
| 1.41 times its step's lower end | 12.7 | 15.9 | 1.39, 1.43 |
| **Its lower end** | 13.8 | 18.4 | 1.36, 1.39; and 1.42 on 400,000 accounts |

Nobody measures that error, and it grows slowly with the accounts: by a Gaussian tail, to about 0.46 at 400 million. Lowering the variance of supported rows did not help,
as the error is in the degrees. Steps of a factor of eight would save 0.4 bytes, but lose more when rounded down.

Two smaller changes came with it. A class now allows for the number of banks that pay its account, from 0.75 times up, so 48 banks do not all
assume 47 payers. And a small bank whose own share has no useful bulk refers its classes to a peer's.

| 200,000 accounts; other seeds before and after | Edges in 0.4 | Now | Bytes in 0.4 | Now | Of which support | Merged range now |
|---|--:|--:|--:|--:|--:|---|
| 9 banks, by hash | 11.8 | 9.3 | 30.2 | 25.6 | 1.5 | 0.82–1.19 |
| Dense | 18.0 | 13.7 | 43.8 | 36.1 | 1.9 | 0.75–1.27 |
| 48 banks (Zipf exponent 0.7 before, 1 now) | 14.9 | 11.8 | 38.9 | 32.2 | 2.3 | 0.83–1.16 |
| The stand-in's shape, 3.3 million accounts | 5.39 | 5.02 | 12.2 | 11.6 | 0.4 | 0.61–1.41 |

Of the first row's gain, one edge came from [eliminating ghosts](streamed-cuts.md) in the search for slow modes, and of the last row's 0.13.

**Not built.**

| Idea | Why |
|---|---|
| The hub searches a first layer for weak sets, and sends the classes | It alone sees them. But layers cost 15% of the edges' bytes, and the hub a bank's work on all accounts. By arithmetic it saves 3 bytes with nine banks, and 7 with 48. It is the next thing to try for many banks. |
| Payers report their errors at each ghost, and the worst are repaired | It would measure what nobody does now. It costs about 1.4 bytes, and the payers' own rates would soon bind. |
| Coarser weights | A bit an edge, for about as many more edges |
