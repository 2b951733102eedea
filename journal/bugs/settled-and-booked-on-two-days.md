# A payment that was booked and settled on different days was refused (I33)

**Found by** a tester of input files. Under the advised `--id-scope day` it counted twice.

**Cause.** A pacs.008 has the day of settlement, a statement that of booking, and a name has one day.

**Fix.** `Reports` leaves out a transaction that the other kind of message has saved on another day. A TxId must be within four days for that, and so must a
UETR if ids are by day.

**Test.** `ReportsTest`.
