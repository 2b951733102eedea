# Messages could contradict their own totals (I21)

**Found by** a tester of input files. A statement whose summary said 5 entries loaded with 3.

**Cause.** Only a pacs.008's `NbOfTxs` was checked.

**Fix.** Checked are `CtrlSum`, `TtlIntrBkSttlmAmt`, all of `TxsSummry`, the balances, a batch's count and total, and an entry's amount against its
transactions, less what charges explain. A page's totals may be its own or the whole statement's, so they are checked against the whole once all its pages have
passed.

**Test.** `ReportsTest` puts each total off by one.
