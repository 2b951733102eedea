# A long profile ended `consume` with 431 (G29)

**Found by** a tester of feeds. It had 1,500 bank names, and `ingest` took it.

**Cause.** Options travel in a header of each batch.

**Fix.** Such a profile is refused before anything is read, with the `declare` command that stores it. It still cannot be given as an option.

**Test.** `RecordsTest.optionsThatCannotWorkOnATopicAreRefused`.
