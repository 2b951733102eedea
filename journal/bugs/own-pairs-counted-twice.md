# A bank's own pairs vouched for their payees (E1)

**Found by** a tester of engines. One bank's customers paid another's shops. At ε = 0.5 the published sparsifier erred by 0.57 to 0.63, while the manifest said at most 0.44.

**Cause.** A measurement ties each foreign payee to the ground by its class, for its pairs at other banks. But a class sums the support of all payers, the measuring bank included.
A shop that only this bank pays was thus held twice by the same pairs. It also passed for well connected elsewhere, and so was not fitted to its degree.
`RandomConsortiumTest` missed it, with at most 264 accounts and none that only receives by design.

**Fix.** The bank takes its own support out of the class again, for the measurement, the rates and the fit alike. It knows what it sent, so no message changes.
That alone leaves [the banks' errors to add up](banks-errors-add-up.md), which has the figures for both fixes.

**Cost.** A byte of heap for each vertex while a bank samples. On this graph a round has 19% more bytes, and two repairs.

**Test.** `MergedErrorTest.aBanksOwnPairsDoNotVouchForTheirPayees`, whose graph errs by 1.26 ε in 0.5 and by 0.84 ε now.
