# A reversal hides what a member received from someone else (Q3)

**Found by** a tester of answers. An outsider reversed 9,000 to a member, with no original in the graph, and the member's
`received_abroad` fell from 9,000 to 0. Mirrors were summed by payee and paying bank, with no payer.

**Fix.** A batch holds a 3-byte hash of a mirror's payer, and the store keys mirrors by 23 bits of it (`Mirrors`). Evidence nets
by pair. Earlier releases' sums stay pooled by bank, and a reversal that exceeds its pair offsets only that pool. Alignment still
guesses payees from the net by bank.

**Not done.** The payer's bank has the right sum, but no exact amount may cross a link. Keeping foreign payers' ids would enlarge
every dictionary. So two payers of one account at one bank share a key once in 8 million times.

**Wrong guess.** That the log held the payer's id. It held only the bank, so the first version hashed nothing.

**Cost.** One stored sum for each mirrored pair, where there was one for each payee and bank, with a key about 3 bytes longer;
3 bytes a mirror in the log. Ingest and the round's pass over mirrors were not timed.

**Tests.** `RingAnswersTest.aReversalOffsetsOnlyItsOwnPairAndARefundIsNoLostPayment`, `MirrorsTest`.
