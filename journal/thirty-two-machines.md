# The full size on the voters alone

## The question for the first run

A full-size bank and a full-size hub had each run alone on one large machine, with its memory as their page cache, and the hub's five ranks in one process. That left three things which only separate machines can tell:

1. Do a bank's and the hub's files stay fast when heap and page cache share 16 GiB, and do they fit beside the ledger on a disk of 24 GB?
2. What do the bytes between the hub's ranks, and between a bank's voters, cost on a network that runs on the same four cores?
3. What do the nodes themselves use while they carry a gigabyte a bank, and do acknowledgments suffer?

A smaller cluster would not answer the first, which depends on the real sizes at both ends.
