# A pacs.008 and a statement counted one payment twice (I14)

**Found by** a tester of input files. One had the UETR and the TxId, and the other only the TxId.

**Cause.** Only the first reference was kept.

**Fix.** A transaction with both goes by its TxId if that is saved, and leaves a [trace](booked-reversed-and-booked-again.md) of the reference that does not
name it. One that meets such a trace, between the same accounts and in about the same week, is left out. What 0.5 saved has no traces until it is loaded again.

**Not taken.** A plain tombstone under the TxId, which needs no question. It would erase another payment that uses that TxId again.

**Test.** `ReportsTest`, also with a load that comes between the questions and the batches.
