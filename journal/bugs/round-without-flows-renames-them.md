# One round without the search renamed every flow (V22)

**Found by** a tester of leads. **Cause.** The members' hashes were only in the last clustering's file of flows, and such a round stored none.

**Fix.** It stores a file that lists nothing and remembers all. **Cost.** A bank that opts out keeps those hashes for the usual 100 rounds. **Test.** `FlowsTest`.
