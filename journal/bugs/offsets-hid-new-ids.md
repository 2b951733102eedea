# Offsets that started again hid new ids (CA26)

**Found by** a tester of clients. The reply said `owned: 100`, and none was saved.

**Cause.** Offsets were trimmed before names were looked up.

**Fix.** At a saved offset, an unknown id is [refused](saved-offsets-under-new-ids.md), and a higher version applies. It is still trimmed where the id may be forgotten, or the stream may have sent it with none.

**Test.** `GuardsTest.offsetsThatStartAgainHideNoNewIdButStillTrimWhatHasNoName`.
