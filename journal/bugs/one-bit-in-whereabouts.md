# One flipped bit kept a voter from starting (H8)

**Found by** a tester of the log. A bit changed a field's name in the file `whereabouts`, and each start ended with a `NullPointerException`.

**Cause, fix and cost** are those of [the banned voter](one-bit-bans-a-voter.md). Both files had their own reading and saving, and now share `Hearsay`.

**Test.** `HearsayTest`.
