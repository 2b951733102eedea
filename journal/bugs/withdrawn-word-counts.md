# A word that was withdrawn unheard still counted (M1)

**Found by** a tester of members and takeovers.

**How it showed.** A bank withdrew two words while cut off from the hub. Ten seconds later one bank was removed and another admitted on them.

**Cause.** The hub counted each bank's last stance, of any age. The simulation shared the flaw: it never forgot a word.

**Fix.** Once a change seems carried, the hub opens a poll, and counts only stances that name it. So all words stood when it began. An age limit would only have narrowed the window.
The clerk's letter is void once another poll has begun. A withdrawal during a poll waits for its outcome, and gets 409 or 503 in place of a false 200. A leader that is elected just then knows of no poll until it hears the hub.
A bank on 0.5 names no poll, so a heartbeat from a second later stands in. A hub on 0.5 keeps the bug.

At first every new stance was news. With a deposed leader at both ends, reports and directives then prompted each other without end, and the simulation hung. A poll is now news at most twice a second.

**Cost.** One round trip for each change. A bank that has given its word must be in reach when the last one is given.

**Test.** `WordsTest`. The simulation's admins now withdraw unheard, restore banks, part the sites between the hubs, admit two banks at once and let every founder leave.
On 0.5's deciders 440 of 2,000 seeds failed, and 137 of 1,000 in which the only hub is lost too.
