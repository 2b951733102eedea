# Under a German locale a dead voter was not known to be dead (H9)

**Found by** a tester of the log. A restart 8 s after another voter's death stopped the site under `de_DE`, and not under `C.UTF-8`.

**Cause.** A refused connection was told by the word "refused", in a message that the C library translates.

**Fix.** It is told by its type. The only other failure of that type is the kernel's timeout of two minutes, and a connection is given up long before. It costs nothing.

**Test.** `RpcExceptionTest`.
