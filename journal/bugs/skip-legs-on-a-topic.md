# `consume` took `--skip legs` and ignored it (G8)

**Found by** a tester of feeds. Payments within the bank counted twice.

**Cause.** Only a file's reader pairs legs.

**Fix.** It is refused, as an option or in a stored profile. So is an `--encoding` other than UTF-8.

**Test.** `RecordsTest.optionsThatCannotWorkOnATopicAreRefused`.
