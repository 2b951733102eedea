# A nested field in Parquet was taken for the transfer's status (CA25)

**Found by** a tester of clients. Beside `status` = booked, `settlement.status` = pending left out all 20 payments.

**Cause.** Columns are matched without their punctuation, so the point was lost.

**Fix.** An undeclared nested id, date, version, status or operation gives way to a plain column with that meaning. With none, it is refused until it is
declared.

**Not taken.** Ignoring it always: failed payments under `payment.status`, which 0.5 left out, would have counted.

**Test.** `ParquetTableTest`.
