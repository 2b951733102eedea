# An erased batch could not be sent again (P22)

**Found by** a tester of upgrades. After [0.2 had erased a batch](rows-that-0-2-erased.md), sending it again under its key got 200 and saved nothing.

**Cause.** The conversion carried over every key.

**Fix.** At level 3, the voter that kept the rows aside logs the keys, and all voters free them. Each names its batch's position, so a late voter cannot free a key that has been used again.
Leaving them out of the conversion would be simpler, but a voter of 0.5 converts the same log and keeps them.

**Test.** `ConversionTest.whatACutOfTheSecondReleaseErasesEarlyIsKeptAside`.
