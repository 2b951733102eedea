# Saved offsets counted twice under other ids (CB3)

**Found by** a tester of the fixes. The profile named another column, and the feed went back.

**Cause.** The [first fix for reused offsets](offsets-hid-new-ids.md) took an unknown id for a new payment.

**Fix.** The bank cannot tell, so it refuses. A new name for the stream or `Unchecked: skip` settles it.

**Test.** `GuardsTest.offsetsThatStartAgainHideNoNewIdButStillTrimWhatHasNoName`.
