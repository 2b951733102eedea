# Hubs never caught up once every founder had left (J28)

**Found by** letting the simulation's last founder leave.

**Cause.** A hub trusts only the banks that it knows of, and one that had left said nothing.

**Fix.** A hub leaves its card at each member that does not call. A bank that has left now answers a card with its list of members, so it need not call for ever.
A hub with an offer that no member is left to take up gives that round an unknown ending, and can then log them.

**What stays.** If those banks are all stopped, no running site has a key that the hub has reason to trust. Having `leave` put today's banks into the hub's settings was rejected on paper: a data folder is tied to the list with which it began, so a sound hub could not start again.
It is made again from today's list, as the runbook says. While the simulation did that, it showed four bugs.

| Bug | Fix |
|---|---|
| A bank that lagged answered first. Its shorter list replaced the hub's settings, and stranded the hub again. | A hub gives the later banks of its settings 13 s to answer. |
| The hub took a newcomer for a founder, and told it that it had lost a round. | It waits until it has the members. |
| It called a published round refused, on the word of banks that had all joined later. | A newcomer that has been in no round is no witness, and the ending stays unknown. |
| A standby among such banks left its reads unmarked. | It marks them until the next publication. |

**Test.** The simulation of `MembersTest`, in which no operator helps such a hub, and `FormerMembersTest`, with a `@KnownBug` for what stays.
