# A round's messages could fill a voter's disk for good (J25)

**Found by** a fixer, who tried rounds on disks without room, since nothing estimates their need.

**How it showed.** A shim made each byte of messages take 200 of the hub's disk. After 56 s the round was refused because "every site waits for another". The disk stayed full, and no further round began.

**Cause.** Every other temporary file left room for the log, but the gateway's spool did not. Messages are freed when the log says that their round is over.

**Fix.** The spool leaves 128 MiB, twice what the log needs to end a round. And where a site has no node fit to compute, the refusal says of each whether it is silent, behind or has a bad disk.
The same round was then refused for its disk, after 141 s on a busy machine. The space came back, and the next was published.

**What is left.** There is still no estimate, so such a round fails only when it gets there. An audit over 1,800 MiB is refused by name, as before.

**Cost.** One look at the free space for each write.

**Test.** `DamagedSpoolTest.messagesLeaveTheLogRoomToEndTheirRound`.
