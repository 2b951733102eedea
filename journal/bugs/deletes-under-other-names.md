# Deletes under other names were read as payments (I23)

**Found by** a tester of input files. Three feeds gave 3,000 for 1,800.

**Cause.** Few names of operations were known, and nothing watched the other columns.

**Fix.** Those of SQL Server's change tracking, Qlik and Airbyte are known, and so is `deleted_at`. Any other column that has only words for operations, and a
delete among them, is refused until it is declared.

**Test.** `ChangeFeedsTest`.
