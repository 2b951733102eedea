# The console lost its place, hid filters and rounded amounts (U3, U5, U6, U7, U8, U11)

**Found by** a tester of the console, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A copied address opened another clustering, and Accounts stuck on "Not found" | The clustering was kept in the tab's history | Every page but the newest overview writes it into the address |
| A filter from a colleague's link hid rows unseen | Only the filters on offer were drawn | One control, which always shows the value in force |
| "With accounts at" and "New or changed" hid a ring whose last local member had left | The bank was matched on tonight's members | Among changes it is also matched on last night's |
| Amounts lost their last digits | They were parsed as floats | They keep their digits |
| A bank's progress began at Solve | Unknown stages counted as solving | At a bank they count as sparsifying |
| Links to a dropped clustering were dead, and two links lost the filters | | They are plain text; the filters are carried |
| An error stayed on Rounds, scores were clipped, the pager overlapped on a phone, `r1-1` was not found, and the hint on IBANs was untrue | | Each is mended |

**Cost.** One more call for the page of a cluster or candidate. **Test.** `ConsoleNightsTest`.
