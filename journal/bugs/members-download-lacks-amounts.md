# The members of a case or a flow were downloaded without amounts (V12)

**Found by** a tester of leads. **Cause.** Those files had only the columns that rings and flows share.

**Fix.** They have the totals that the page shows, in new columns at the end. **Cost.** None. **Test.** `ConsoleFlowsTest`, `FlowCaseTest`.
