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

## What is left

With banks assigned by hash, the merged error is only 0.14 at 10.8 edges a vertex. A bank sees about
55% of an account's weight, and the allowance is cut for the worst case. Mirrors would tell it the
rest, but no weight may depend on them.
