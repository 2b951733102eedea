# A full replay after a partial one left the older update (OE3)

**Found by** a tester of restores. A batch that was refused for its order was tried alone with `In-Order`, and then all came with it. The result was 200 for 300. A stream with new keys for each try got there too.

**Cause.** The older batch was put back, but the newer one had been saved in a replay, so its key did nothing. Nor did a saved offset.

**Fix.** A name that a replay has set back, or put back, stays marked. Every batch since the loss that comes again with the header applies to such names, so the last full replay decides. An ordinary update ends that.

**Wrong guess.** The first try missed a batch that came without the header after a partial replay. The test of all orders found it.

**Cost.** A replay that stops short of the latest batch leaves such a name at its own last change. A batch that is replayed twice is logged twice.

**Test.** `RecoveryTest.aFullReplayEndsWithItsLastChangeWhateverCameBefore`.
