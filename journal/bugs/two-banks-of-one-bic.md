# `run` made two banks of one BIC (I31)

**Found by** a tester of input files. With and without XXX, 20 accounts became 40.

**Cause.** The search for look-alikes folded only case and punctuation.

**Fix.** A BIC covers its branches among the banks that are found, too. Two branches without their head are refused, since cooperative banks share eight
characters.

**Test.** `BanksTest`.
