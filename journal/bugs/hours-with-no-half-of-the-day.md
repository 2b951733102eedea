# A format with hh for HH read mornings as midnight (CA23)

**Found by** a tester of clients. A morning's versions were equal, and the older won.

**Cause.** A text whose fields made no time was taken as a date.

**Fix.** One that has part of a time is not read by that format. It is then read as ISO, or refused.

**Test.** `ChangeFeedsTest`.
