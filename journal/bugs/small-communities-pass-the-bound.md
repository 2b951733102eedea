# Many light payments between small communities pass the traffic bound (LA1)

**Open.**

**Found by** the audits of the merged error. Two of ten graphs of 70,000 accounts were refused at ε = 0.5, with 5.3 and 5.5 MB of sparsifiers against a bound of 4.8. Release 0.5 refuses them too.
Each account paid 12 large amounts in its community, of 4 or 138 accounts at two banks, and 40 small ones anywhere.

**Cause, as far as known.** A pair across a weak cut is kept at 160 times its slow resistance. Of the 40 light payments of an account, on 12,000 accounts, so many stay:

| Community | One bank | Two | Nine |
|---|--:|--:|--:|
| 12 accounts | 38 | 39 | 37 |
| 80 accounts | 13 | 21 | 25 |

**A wrong guess** was the boundary, since the refused graphs had two banks. One bank keeps as many in small communities.

**Left to try.** A lower factor where weak sets are many, with the kept cuts fitted as degrees are. The factor also covers what no measurement sees, so the audits must be run again.

**Test.** `BytesOfSoundRoundsTest.soDoSmallCommunitiesWithManyLightPaymentsBetweenThem`, which is expected to fail.
