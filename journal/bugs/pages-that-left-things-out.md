# Pages that were true and misled

**Found by** a tester of the console. Each page showed a right figure for another question than its reader's.

| It showed | Cause | Fix |
|---|---|---|
| "5 joined and 0 left", over a table that tagged the founders as joined | Under a merged id, the text was the heir's and the evidence the merged ring's. | The console always asks for the heir's evidence, and adds who did not come along. The call by a merged id is as documented. |
| Nobody has decided on a merged or dropped ring; a cluster has no ring | Only the present id's notes were read, and the list's default hides dismissals. | A lead has the notes of those that it absorbed, and an unlisted one its own. |
| A ring that parted after a merge had only "returned" | The hub named an origin only for a new id. | It does so too for an id that the origin had absorbed. |
| "Paid 0.00" for a watched account that paid a non-member | Such sums are not pairs, so no flow has them. | The bank reads them for its watched accounts, and `omitted` gives them. A node for all non-members would have changed shapes and revisions. |
| "Transfers up to" the round's time | No manifest had a booking day. | The bank's own cut has it, and `Cut.rounded` drops it. Other sites can only see that a bank's count and sum stand still, which a window that expires rows hides. |
| 200 for a watch on another bank's account | Nothing looked the id up. | 404 unless the ledger has it. Refusing only ids known at another bank would have missed most, and all typing errors. An empty ledger refused a watchlist that was set up before the first load, so it takes any id, and the list marks those that never came. |

A download's audit line lacked its filter, so one cluster looked like all labels. And each page of the audit log added a line, so paging never ended. A read that shows only such reads is now not recorded.

**Tests.** `AnalystsTest`, `ColleaguesTest`, `DatedFeedTest`, `AuditTest`.
