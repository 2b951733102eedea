# Changes in parts were applied in the order of their names (CA8)

**Found by** a tester of clients. `day=10` came before `day=9`, so its deletes lost.

**Cause.** Parts were sorted as text, and the later line won across parts too.

**Fix.** Numbers in names sort as numbers. Partitions by time, and files that are named by it, give an order. Rival changes in other parts, with no version or position,
are refused until `--columns version=` says that the parts are in order. A first attempt refused those in daily partitions too, which are ordinary.

**Test.** `ChangeFeedsTest`.
