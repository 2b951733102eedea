# Changes in parts were applied in the order of their names (CA8)

**Found by** a tester of clients. `day=10` came before `day=9`, so its deletes lost.

**Cause.** Parts were sorted as text, and the later line won across parts too.

**Fix.** Rival changes in two parts, with no version or position, are refused. `--columns version=` says that the parts are in order, and numbers in names now
sort as numbers.

**Test.** `ChangeFeedsTest`.
