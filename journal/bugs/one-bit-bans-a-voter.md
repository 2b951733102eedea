# One flipped bit at a voter banned another (H2)

**Found by** a tester of the log. A bit in one voter's file `revoked` turned "a-1" into "a-3". The sound a-3 exited as removed, and the bank stopped.

**Cause.** The file was bare JSON, and its content is passed to all nodes, whose sets only grow.

**Fix.** `Hearsay` stores it with a digest. A file that does not match counts as empty, and the other nodes say it again.
The digest is a file of its own, so 0.5 still reads the list after going back, and no level is needed. A crash between the two writes looks like damage, and is mended likewise.

**What is left.** A file that 0.5 wrote has no digest, and is believed once.

**Cost.** A second small write when the list changes.

**Test.** `HearsayTest`, which damages each byte.
