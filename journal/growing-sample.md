# A sample that only grows

Early pairs and layers have [since been removed](streamed-sample.md#no-early-pairs-and-no-layers). Repairs still only add edges.

**Problem.** At full size a bank's upload needs 33 s on its link, which stood idle until the sample was complete. And a repair drew and sent
everything again: 33 s more, and 1.6 GB from one bank. About one first sample in 13 fails, so one round in two would have paid that at some bank.

## Early pairs

Slow resistances, classes and repairs never lower a rate. So each row is walked at its local rates p₁, and those pairs leave at once. A later walk gives every other edge
(p₂ − p₁) / (1 − p₁). The first walk is not stored: the second pass repeats it from its seed, so the far ends are told only once.

| | One walk | Two walks |
|---|--:|--:|
| Kept edges an account, 4.8 million accounts on 17 ranks | 5.8830 | 5.8840 |
| Measured error | 0.380 | 0.371 |
| Kept edges an account, four seeds of 60,000 | 5.789 to 5.819 | 5.783 to 5.820 |
| Measured error | 0.352 to 0.368 | 0.354 to 0.383 |

2,000 random consortia were each sampled both ways and compared with their snapshots by dense algebra. All were within ε, and had every early pair.

At full size on separate machines, about 60% of the pages' bytes left early, and a bank sent 815 MB in all. The extra stage took 5 s. The upload is then no longer what the hub waits for: the measurement is.

A boundary edge leaves early only if it must stay whole. It could be walked early too, at its payer's least rate, but a ghost's count would then be right to within two, and nobody measures that error.
Shares under 20 million pairs walk once, as their upload takes under a second.

## Repairs

A repair keeps every edge, gives each its new quantum, and walks the dropped edges whose rate rose. The sample's components cannot change, so they are not sought again.
On a graph of even degrees, which always needs one or two repairs, it ends with 6.24 to 6.31 edges an account. Drawing again gave 6.23 to 6.30.

## On the wire

| Option | Verdict |
|---|---|
| Early pairs with their weights, as a second graph that the hub adds | The fit changes nearly every weight afterwards. Not built. |
| Send again only the pages that a repair changed | Two sweeps of fitting reach most pages. Not built. |
| **Layers**: new pairs, and then either all weights or their changes | Chosen. One format serves both needs, and an unchanged weight costs almost nothing. |

A [second layer of pairs](busy-link.md) came later. The hub's ranks fetch layers before the index comes, since a first layer says whether another must follow. The hub also learns which pairs came early, and which a repair added.

## The typical error

The probe took 24 steps for 3 if the mean error around any run of 512 rows passed 0.1056. That is a maximum over the runs, so it crept up with size: 0.099 at 12 million accounts, and 0.102 at 400 million.
The worst run in every 2,048 is now passed over. Shares under a million vertices are judged as before. Raising the threshold would have weakened those too.
