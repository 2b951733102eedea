# The console misled after changes (C1, C2, C4, C6, C7, C8, C9, C10)

**Found by** a tester of the console.

| Seen | Cause | Fix |
|---|---|---|
| A link to a displaced clustering led nowhere (C1) | Only a lead's id had a way on | A list has one too, with its filters. Rounds link only to what is kept. |
| A departed bank's filter was an error (C2) | The node's 400 was shown as it came | A page says that the bank is not in it |
| The larger part of a split said only "6 left" (C4) | Only the other part knew of it | `split_into` |
| A case offered Watch again (C6) | Its reply had no watches | It has those of now |
| A colleague's decision did not appear (C7) | The page was drawn once | It asks every three seconds |
| 94,718,423 read 94,900,000 (C8) | Three digits of a sum that is off by up to 0.4% | ≈95M |
| Banks swapped colours (C9) | They went by the alphabet | They go by the banks' permanent numbers |
| A long note was cut (C10) | The field's `maxlength` | A message. Both sides now count characters, so 300 emoji fit. |

**Cost.** An open lead makes two small reads every three seconds. **Test.** `AnalystsTest` and `ConsoleFlowsTest`, in Chromium.
