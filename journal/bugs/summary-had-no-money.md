# A load's summary did not add up in money

**Found by** a review of the readers' fixes. A load gave one sum for all that it skipped, and none for what was new or saved before.

**Cause.** The notes on a file's rows had no reasons, and a bank's receipt has only counts.

**Fix.** Each row that is left out has its reason. A dry run says which rows of a file's batch are new, repeated or corrections, and `Fates` adds up their amounts once the receipt has borne that out.
Sums in receipts would have changed what each key stores. Where a feed came between, or a voter of 0.5 answers for a mixed batch, the summary says that those rows were only counted.
The first try took corrections for new rows, since both add one.

**Cost.** Each amount is parsed once more, and a file with no ids that is added beside equal rows has a second dry run.

**Test.** `FatesTest`, and `MessagesTest` for the reasons.
