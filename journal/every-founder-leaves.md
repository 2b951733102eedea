# Hubs never caught up once every founder had left (J28)

**Found by** letting the simulation's last founder leave.

**Cause.** A hub trusts only the banks that it knows of, and one that has left says nothing. That part is not fixed: having leavers call a hub for ever would add handshakes that nobody counts,
and most leavers are stopped. Such a hub is made again from today's list, as the runbook says, and the simulation now does so. That showed four bugs.

| Bug | Fix |
|---|---|
| A bank that lagged answered first. Its shorter list replaced the hub's settings, and stranded the hub again. | A hub gives the later banks of its settings 13 s to answer. |
| The hub took a newcomer for a founder, and told it that it had lost a round. | It waits until it has the members. |
| It called a published round refused, on the word of banks that had all joined later. | A newcomer that has been in no round is no witness, and the ending stays unknown. |
| A standby among such banks left its reads unmarked. | It marks them until the next publication. |

**Test.** The simulation of `MembersTest`.
