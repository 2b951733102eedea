# A mirror that was slightly off passed as exact income (CA13)

**Found by** a tester of clients. The payer's bank had 100,150 and the mirror 100,000, and `received_abroad` showed the mirrors' sum.

**Cause.** The banks compared check sums of rounded amounts. One of the exact amount would give that away: the payee's bank knows it roughly, and can try every cent.

**Fix.** The sums that fit are then put to a Diffie-Hellman test of equality, which allows one guess. Its secret factors follow from the bank's secret and the round, so a second attempt sends the same bytes.

**Cost.** One more round trip between banks at the end of a round, and 68 bytes for each of at most 128 tests a bank. Beyond that neighbours share a test, and one wrong mirror makes their income unknown too.
It waits for level 3.

**Test.** `RingAnswersTest`.
