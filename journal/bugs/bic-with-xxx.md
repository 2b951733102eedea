# A BIC that was declared with XXX covered nothing else (I11)

**Found by** a tester of input files. In CSV, 4 of 12 payments were edges, and in XML all.

**Cause.** Rows, messages, file names and partitions each had a rule of their own for banks.

**Fix.** `BankNames` is the one resolver, and answers member, non-member or unknown. It compares BICs in their shortest form. A name that only resembles a
member is unknown, and is refused under `--outsiders` too. A load lists its non-members.

**Test.** `BanksTest`.
