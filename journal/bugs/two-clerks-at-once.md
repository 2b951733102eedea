# Two banks logged each other's removal

**Found by** seeds 413699 and 500787 of `MembersTest`. In both, banks had asked for each other's removal, and the clerk of the first change took over a second to log it.

| Seed | Cause | Fix |
|---|---|---|
| 413699 | A hub logs which of two banks it may have left alone. It had proposed both in turn, and the second entry replaced the first, whose letter was already out. Each bank then went on with one hub. | The log keeps both. Neither bank is then removed unheard without the operator. |
| 500787 | The hub went on to remove a clerk that it could hear, and that had not yet answered. | No change is decided while such a clerk is in reach. |

A clerk that is cut off just then was [dealt with later](a-clerk-leaves-with-its-change.md).

**Cost.** A clerk whose log sticks at that moment holds up all changes until it is mended or stopped.

**Tests.** `LostSitesTest.norDoesOneThatWasAboutToLeaveEitherAlone`, `FormerMembersTest.noChangeOvertakesOneThatAClerkIsSlowToLog`.
