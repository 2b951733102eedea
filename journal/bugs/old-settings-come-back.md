# An old copy of a voter's settings shortened the window

**Found by** a tester of the operator's tools.

**How it showed.** The window went from 2 days to 90 on all voters, as the manual said. Later `retire` said to give the voters its rewritten `node.json`. The window
was 2 days again, 3,000 of 6,000 transfers left the graph, and `status --check` passed.

**Cause.** Each setting has two copies, on the host and in the folder that `hosts` made, and the manual named only one. A replaced machine gets the old copy too. Nothing compared
the voters' policies, so whichever led erased by its own window.

**Fix.** `retire` no longer hands out files: their only use was one metric, which now leaves out retired names by itself. Voters ask each other for their policy twice a second.
A difference is the trouble `policy`, and a cut takes the longest window, since erasing cannot be undone. The manual names both copies.

**Dropped on paper.** Putting the policy in `Machine.premise` would keep a stale voter out, but then no policy could be changed one voter at a time.

**Limit.** Old files that are copied to all voters look like a change that was meant.

**Tests.** `StalePolicyTest`, `PoliciesTest`.

**Cost.** Two small calls a second to each other voter. A shorter window begins once the last voter has it.
