# A voter misjudged its disk, or stopped watching it

C4 and C5, found by a tester of disk faults, and a lead from reading the code.

- **A read error that passed** counted as damage for good, and the site advised an overrule. A voter that waits with damage now loads its disk again every 5 s, or less often if that is slow.
- **A disk without inodes** passed for sound, since the probe rewrote a file that existed. It now makes a new one too, so such a leader gives way.
- **A throw or an interrupt** ended one of `Voter`'s threads in silence. Each now logs it and goes on.

**Tests.** `RecoveryTest`: `aPassingErrorOnReadingACheckpointIsNotDamageForGood`, `aDiskThatTakesNoNewFileIsATrouble`, `aThrowEndsNoneOfAVotersThreads`.
