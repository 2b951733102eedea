# Delta's change feed was applied in the order of its rows (I17)

**Found by** a tester of input files. Deleted payments returned: 1,100 for 720.

**Cause.** `_change_type` was taken unasked, and `_commit_version` was not.

**Fix.** Beside an operation, the number of a commit is the version. `Changes` also orders a file's rows of one name by a position in the database's log, such
as Debezium's. It refuses changes whose order is unknown, or which a column such as `updated_at` contradicts.

**Not taken.** Refusing `_change_type` without its commits. The manual promises it, so it loads where each old image is of the row before it.

**Cost.** 72 bytes of temporary disk for each row with an operation or a version. **Test.** `SameMeaningTest` shuffles feeds over parts.
