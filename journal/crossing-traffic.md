# Traffic when most pairs cross

**The problem.** Bytes followed accounts only while communities sat inside one bank. Where customers choose their bank freely, about nine pairs in ten cross, an account is a ghost at six to nine banks,
and a round sent three to six times as much. The aims were 25 bytes an account at 87%, 1.25 times that with 2.8 times the pairs, and 40 with 48 banks, in twice nine banks' time. **Only the ratio comes close.**

The graphs are `generate --accounts 200000 --transfers 3120000 --mixing 0.15 --seed 7`, with k = 200:

| Graph | Further options | Pairs | Ghosts an account |
|---|---|--:|--:|
| Home | | 3.0M | 1.2 |
| Free | `--free-choice 0.85` | 3.0M | 5.6 |
| Dense | The same, with 9,200,000 transfers | 8.5M | 7.6 |
| 48 banks | `--banks 48 --zipf 1 --free-choice 1` | 3.0M | 8.8 |

By the generator's shares, 14%, 87%, 87% and 92% of their pairs cross.

## Where the bytes went

Bytes an account in the messages' bodies, counted in one process, in a first round. Each cell is before → after.

| | Home | Free | Dense | 48 banks |
|---|--:|--:|--:|--:|
| Edges | 10.4 → 9.7 | 28.2 → 22.4 | 42.0 → 31.9 | 31.5 → 27.6 |
| Classes, and the support that they now need | 0.5 → 0.7 | 1.8 → 2.9 | 1.9 → 3.7 | 4.2 → 5.7 |
| Ghosts' labels and their changes | 0.7 → 0.7 | 5.3 → 2.1 | 7.0 → 2.0 | 11.3 → 3.4 |
| Rosters | 1.0 | 1.5 | 1.1 | 4.0 |
| Alignment | 0.1 → 0.0 | 0.2 → 0.1 | 0.2 → 0.1 | 5.1 → 0.9 |
| Credits | 0.1 → 0.0 | 0.2 → 0.1 | 0.2 → 0.1 | 1.9 → 0.6 |
| Own labels, watchlists, sums, the outcome | 0.5 | 1.8 | 1.2 | 5.3 |
| **All** | 13.3 → **12.8** | 38.9 → **31.0** | 53.6 → **40.1** | 63.2 → **47.4** |
| Messages | 648 → 720 | 936 → 973 | 936 → 973 | 25,587 → 15,200 |

We had blamed rosters, classes and labels. With nine banks they were about a fifth, and the edges three quarters. The first two rows are the [sampler's](boundary-bound.md), and lower rates there broke ε.

## What each change gained by itself

| Change | Free | Dense | 48 banks |
|---|--:|--:|--:|
| Payers guess their ghosts' labels | 3.1 | 5.1 | 5.3, with the next |
| Short messages as plain bits, with no tables or palette | 0.1 | 0.1 | 1.9 beside the labels |
| [Slices by list](streamed-names.md), digests sized by it, one key of 16 bytes | 0.1 | 0.1 | 4.2 |
| The hub labels short lists | 0 | 0 | 2.2, and 4,800 messages |
| No credits where nothing is watched | 0 | 0 | 20 messages |
| The sampler's passes, and then its support | 2.6, 2.1 | 2.2, 6.1 | 1.2, 0.9 |

**Guessed labels.** A ghost's cluster is mostly its payers', which the payer's bank knows and the sender does not. That is Slepian and Wolf's problem, and syndromes solve it: two Reed-Solomon symbols for each wrong guess, in words of 255.
A sample of twice the root of the list's length tells the payer how many to ask for, and words that fail come in full. A label falls from 7.4 bits to 3.0, and on the dense graph to 2.1, since more payers guess better. So these bytes no longer grow with the pairs.
It costs two round trips, so a bank offers it only if three banks pay its average account; the stand-in never does. It tells the sender about what share was guessed wrong, which the docs now say.

**Short lists by the hub.** A message costs about 80 bytes of TLS, frame, topic and envelope, and each ordered pair of banks sent seven. The hub has all lists, labels and changes, so with over 16 banks it sends each bank its short lists as one.
That one is long enough to be guessed. Long lists stay with the banks, where they do not load the hub's leader. A pair now sends six messages, the sampler's new one included, and two if it shares nothing.

## On real processes, and larger

One node a site, with shaped links, on eight cores of a machine under a load of 150 to 200. The second round of each; all passed the independent checks of cuts, bytes, conductances and ε. Quality was held only against the planted clusters.

| | Bytes an account on the links | Share of the bound | Merged error | Rand index | Seconds | CPU seconds | At 3 million accounts and k = 2,000 |
|---|--:|--:|--:|--:|--:|--:|---|
| Home | 13.7 | 18% | 0.38 | 0.997 | 12 | 52 | 13.9 in bodies |
| Free | 33.2 | 43% | 0.22 | 0.997 | 19 | 71 | 35.7 on the links |
| Dense | 41.6 | 55% | 0.27 | 1.000 | 12 | 57 | Not run |
| 48 banks, `--small`, a third round, before support | 58.9 | 58% | 0.17 | 0.998 | 46 | 291 | 48.8 in bodies |

- The last column is of first rounds, with no independent check.
- Dense over free is 1.25 on the links, but only because the slower round sent more heartbeats. In bodies it is 1.29, from 1.38.
- The seconds say little. In one process 48 banks cost 21 CPU seconds and nine cost 17. As 98 JVMs on eight cores they cost four times nine banks', of which the nodes, which compute nothing, take more than half.
- On 30,000 accounts in one process, 128 banks publish with 4.7 MB in 88,000 messages, and 256 with 10.7 MB in 270,000. With 52 bytes of frame each, that is 72 and 96 kB a bank before any ping. So 256 banks
  on so small a graph will not fit what the hub leaves of their allowance. Neither was run on real processes here.

**48 banks at scale,** with communities at home and a quarter of the accounts at the largest. In one process, 10 million accounts and 151 million transfers took a first round of 245 CPU seconds, within 5.7 GiB.
It sent 14.8 bytes an account in bodies, 16% of the bound, and the adjusted Rand index was 0.997. **33 million have not been shown.** As 98 processes they passed the 40 GiB that the run could have, early in the round, and it was cancelled.

## Measured or priced, and not built

| Option | Finding |
|---|---|
| Name to the hub only ghosts with a kept edge | Where most pairs cross, 88 to 98% had one, before the sampler used support. Telling their bank which would cost a bit each, about what it saves. |
| The hub codes labels against the kept edges, with no further trip | A ghost with none still costs 7.4 bits, and all lists would pass through the hub. |
| The payer sends a hash of each guess | At least 2 bits a ghost and more trips, and it shows the payers' clusters. |
| Code an edge's target ghost by ghost, within a block | By entropy it saves 0.3 bytes an account, 1.2 on the dense graph and 0.6 with 48 banks. With the true clusters for blocks, 2.1, 4.4 and 1.4. |
| Last night's clusters as a bank's blocks | Tried with made files of kept blocks. Own and earlier labels then cost little, and the upload the same: 32.2 → 30.9 bytes in a later round, and 49.0 → 48.1 with 48 banks. |
| Shorter topics and envelopes for the six messages of each pair of banks | About 105 of their 500 bytes, or 1.2 an account with 48 banks. With 255 peers a bank would still be over its 128 KiB. |
| Finer contexts in the roster | About 0.4 bytes with 48 banks, by a rough model of its entropy. Most of it is which banks pay each account, and that shortens the edges' targets in turn. |
| Relay the other short messages through the hub, encrypted | Each crosses two links with a tag, which costs about what its frame does now. |
| Order the lists by last night's clusters | A target costs 15 bits because the payer cannot say "in my own cluster". This would save about 6 bits an edge at k = 200 and 8 at 2,000, or 6 to 9 bytes an account, and so come close to 25. But it does nothing in a first round, puts the label table before the upload, and tells a payer the last cluster of a new payee. It is the next thing to try. |

## At 400 million accounts, and what would reach 28 bytes

The month sends 34.0, 36.9 and 38.2 bytes an account at 0.4, 1.5 and 3 million accounts. An edge to a ghost names one of all its bank's ghosts, so each doubling adds about a bit an edge, or a byte an account.
**Nothing below is built, and all of it is arithmetic**: 9 edges and 5.6 ghosts an account, k = 2,000, and four edges in five inside a cluster.

| Option | Saves, in bytes an account | Price |
|---|--:|---|
| The payer numbers its ghosts by its own blocks | 2 | 11 bits a ghost tell the hub that order, and a ghost has only 1.4 kept edges. |
| The same, and the hub guesses each ghost's block from the payee's bank's | 5 | Two trips before the upload, and both banks' blocks must be good. |
| The payee's bank tells each ghost's block, against the payer's guess | 4 | It tells more than a cluster does. |
| **Ghosts in the order of last night's clusters, which the payer keeps** | **10, and 2 on the labels** | Nothing in a first round. |
| Lower rates | Up to 6 | No bank sees a clique that spans banks, so only a search at the hub could guard ε. |

Only the fourth reaches the aim. The payer was told those clusters last night, and the hub gets them anyway. Sending a bit for "new ghost" would date a payment.
So the payer's memory should be only a guess, which syndromes correct as they do the labels'. The upload then does not depend on what a machine kept.
It needs last night's labels by ledger id at every range before the upload, the hub to have them before the pages, and targets coded from their block's usual cluster.
