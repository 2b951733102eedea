# Dead ends kept a watched flow's allowance

**Found by** a tester of answers. A flow had 9 of its 12 onward payments, where 24 are allowed, and no `omitted`.

**Cause.** `Tracing` dealt the allowance out before it knew who needed it. Only a quota was reported as a cut: the limits of 24 and 16 were not, nor an onward payment that the next bank did not confirm.

**Fix.** The next banks hand back what they do not use, and it is dealt again until none is left or wanted (`Allowances`). Each kind of cut has a sentence (`Gap`).
Asking every branch for all and trimming the answers would need no message, but shows the bank in the middle up to 144 pairs, and spends quota on them.

**Cost.** At level 3, two small messages for each pass, only between banks with an open question. Earlier builds of level 3 do not send them, so a round with watches needs all banks on this one or later.

**Tests.** `WatchesTest.deadEndsLeaveTheirAllowance…`, and the two `aFlowSaysThat…`.
