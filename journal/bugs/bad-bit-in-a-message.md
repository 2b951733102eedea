# A bad bit in a file of messages cost the round

**Found by** a tester of the core. One write to a leader's `messages/` had a wrong bit. The round was refused after 64 attempts, and if the bit was at the sender, the
reason named the sound receiver.

**Cause.** Nothing checked what a `Spool` gave back, and both ends keep a body for the whole round, so each attempt got the bad one again.

**Fix.** A spool keeps a CRC32C of each piece in memory, and checks every read.

- A receiver drops the body and asks for it again, and its attempt goes on. `Lost` now carries a count of such losses, because the request is repeated
  every second and must be served once. The third loss of one body ends the attempt, with the disk as its cause.
- A sender has no other copy. It ends its attempt, as it did when a read failed, and the next writes its messages anew.
- A porter's read fails, so the rank asks the leader, as when a porter has died.

| Option | Verdict |
|---|---|
| Check the body's SHA-256 fingerprint | Slower, and a sender reads by the chunk, so it would learn of the damage only after sending it |
| Begin a new stream | All of that site's messages would cross the link again |

**Cost.** A CRC32C at each write and read, and about 80 bytes of heap for each message or 64 KiB. It was not timed. A bad bit at a sender may send that
site's messages to one other site a second time. `Lost` has a new field.

**Tests.** `DamagedSpoolTest`.
