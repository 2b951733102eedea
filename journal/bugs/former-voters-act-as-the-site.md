# Removed voters that returned together acted as their site (J14)

**Found by** the author of changes of voters, who took it for impossible to fix.

**How it showed.** A bank's only voter was replaced, and then started on an old copy of its disk, settings and keys. In 30 s it acknowledged 256 batches that no round would ever have.

**Cause.** Only its own site could tell a voter of its removal. Other sites knew, and hung up on it without a word.

**Fix.** They now send it one packet first, and it stops. It believes a hub, and a bank only if no site accepts it. A new process that leads saves no transfer until the hub has accepted it, or its site has had a leader for 3 s.
Batches wait meanwhile, as for an election. The packet needs no level, since it goes only to a caller that is turned away anyway. A site that runs 0.5 sends none.

**What failed.** With the hub down, the last bank still saved 46 batches: other banks call it, and it called them only after 8 s. It now does after 1 s.

**What is left.** Former voters that reach nobody have the same disks, and hear the same, as a site that restarts while it is cut off. That one must take transfers, so they do too.

**Cost.** When a whole bank restarts while the hub is out of reach, its first batches wait up to 3 s.

**Tests.** `ChangingVotersTest`, `GatewayTest` and `RecognitionTest`. `VoterChangeTest` has what is left, as a known bug.
