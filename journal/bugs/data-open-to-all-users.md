# Data was open to all users (R7)

**Found by** a reader of the code. Run by hand under the usual umask, a node made its data folder 755, with account ids in it.

**Fix.** A node takes the group's and others' rights from its data folder at each start. That covers every file below it, those of the log's
library and of earlier releases too, which setting the mode of each new file would not.

A tester of the operator's tools then moved a running voter's folder away. The voter made a new one, 755 again, and copied the ledger into it. Any of a dozen parts may be the first
to make it, so the node now closes it four times a second. A voter needs longer than that to rejoin.

**Cost.** A backup job must run as the node's user or as root. **Test.** `DisagreeingSitesTest`.
