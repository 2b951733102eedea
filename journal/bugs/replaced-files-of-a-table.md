# The replaced files of a Delta or Iceberg table were read (I4)

**Found by** a tester of input files. Given one partition, or `data`, or a root with `bank=` folders, payments with no ids counted twice.

**Cause.** A table's log was looked for in the given folder and below it, never above.

**Fix.** `Surroundings` looks in every folder above INPUT, also through links, and also where INPUT is one file. It knows Hive's transactional folders and
staging folders too.

**Test.** `PartsTest` points INPUT at every level of two tables.
