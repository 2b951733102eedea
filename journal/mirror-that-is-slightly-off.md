# A mirror that is slightly off passes as exact income (CA13)

**Found by** a tester of clients. The payer's bank had 100,150 and the mirror 100,000, and `received_abroad` showed the mirrors' sum.

**Cause.** The banks compare check sums of rounded amounts.

**Not fixed.** A check sum of the exact amount would give that amount away: the payee's bank knows it roughly, and can try every cent. A private test of equality would not, but needs another round trip, and was not built.
The manual says what is compared.

**Test.** `RingAnswersTest`, as a known bug.
