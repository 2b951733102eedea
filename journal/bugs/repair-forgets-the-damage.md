# A repaired disk passed for an intact one

**Found by** a tester of the operator's tools.

**How it showed.** Of three voters one lagged, and one had a bad byte. All started, the damaged one cut its log short, and the site crashed before it had copied the rest. The third then came up
without its volume. The site went on with 300 of 1,100 acknowledged rows, with no overrule.

**Cause.** The survey counts lost disks, and waits if they are a majority. A repaired disk looks intact. It had noted its floor, the end of the log that it was to copy, but that served only to excuse an empty disk.

**Fix.** A disk counts as lost while no voter's log reaches its floor.

**Cost.** A disk that only lagged has a floor too. If a whole site restarts, and loses its longest log before the others have copied that, it now waits for an overrule, even if those entries were never acknowledged.
A tester of disks showed that, with one batch that only the leader had. It stays. The lagging disks may be old copies that had acknowledged those entries, and an old copy looks like the current one. Counting only disks that were
damaged or empty would lose such entries although the site knows of them. The reason called all three disks damaged, and now says which only lack entries.

**Test.** `SurveyTest.aDamagedDiskIsStillLostAfterItsRepairWhileNobodyHasWhatItWasToCopy`, which failed before, and `aDiskThatOnlyLacksWhatItWasToCopyIsNotCalledDamaged`. `anEntryThatOnlyALostLeaderHadStopsNothing` shows the cost.
