# Blocks that survive payment processors

**Problem.** The first full-size round was never published. Ties in label propagation went to the busiest account,
so a processor's label took 78% of a bank. A block is sorted by degree and hash, so 91% of pairs crossed ranks, and
workers ran out of heap. The default test graph had no processors.

Figures are from one generated bank on one rank: communities of uneven size, 93% at home, 15% of transfers leaving.
*Inside* is the part of the pairs between own accounts that lie in one block; the planted communities give about 90%.
*Bits* is the mean cost of naming such a pair's far end. Each is one seed.

## Options

| 20 communities of 220,000, unless stated | Skewed degrees, 4 processors: inside, bits | Even degrees, 4 processors | Skewed, 200 processors |
|---|--:|--:|--:|
| As released: 9 steps | 89%, 18.86; one block of 33% | One block of 99%, 22.05 | 63%, 20.05 |
| Hubs silent, 9 steps | 65%, 19.52 (40 communities) | 37%, 20.22 | 60%, 19.32 |
| Hubs silent, priority capped, 12 steps | 81%, 18.83 (40 communities) | 82%, 18.60 | 77%, 18.92 |
| Hubs silent, fragments merged, 7 steps | 90%, 18.37 | 88%, 18.42 | 84%, 18.58 |
| The same, 9 steps | 89%, 18.37 | 90%, 18.34 | 84%, 18.59 |

With 200 processors, their own pairs are the missing 6%. These variants were scratch edits, and were not committed.

- **A threshold on the bank's size** (payers / 256) silences four vast processors, but not 200 of middle size. Not built.
- **A threshold on the mean degree** (16 times) silences both. It also silences each community's own hubs, and I had not seen how
  much those do: without them a large community is still in 30 to 60 pieces after nine steps.
- **A cap on a label's size** was rejected on paper. It must exceed the largest community, and a few dozen processors can
  each fill it with random accounts.
- **Merging the pieces** won. The graph of labels is tiny, so rank 0 groups it by modularity from a sample of at most a million
  pairs. A group must beat chance by half, which is a soft limit on size. It takes eight steps for nine, and reaches the planted figure.

My first idea for merging compared two labels' mutual weight with their inner weights. That fails, since every holder of a label
has the edge by which it came, which swamps a small piece's true inner weight.

The result is no worse where nothing was wrong: 11.76 bits for 11.73 with 200 communities of 1,850. With 8,000 communities of 125 it is 8.64 for 8.47.

## What still fails

10,000 accounts with 400 random payers each, among accounts of even degree, are under the threshold yet win every tie. They leave 26% of pairs inside, with a
block of 39%. Drawing priorities by a lottery weighted with degree gave 74% there, but cost 0.36 bits with small communities and converged more slowly everywhere.
I kept the plain priority. The check on memory turns such a graph into a refusal that says what it needs.

## The rest

Accounts outside all blocks were numbered first, and so fell to one or two ranks. At full size they are 4 to 5% of a bank (1% in my smaller
graphs), and mostly pay other banks. On separate machines their rank sent 528 MB in one stage, against a mean of 190, and every refresh waited for it. Balancing memory did not
help, as that rank had few entries and so was given more.

They are now dealt among the blocks by a hash of their label, which costs log₂(1 / (1 − rest)) bits a pair. At one bank the busiest rank then sent 242 MB. My first limit for
doing so was a rest of 5%, and one bank in nine had 5.3%. It is now 15%.

## Balance and memory

Shares were balanced by entries, with no price for the halo. `Balance` now prices each vertex by `ShareMemory`, from an eighth of the pairs. On 46 ranks the fullest then holds 1.1 times the mean.

Peak live heap of one rank of 17, with 4.3 million pairs, replayed alone with a full collection every 25 ms:

| | Bytes a pair |
|---|--:|
| Collapsed blocks, as released (another bank, on 46 ranks) | 214 |
| Sound blocks | 94 |
| Dead arrays freed: the list of kept edges, stars, classes, and most of two arrays by slot | 85 |
| Balanced, and the pairs as read freed after the build | 67 |

The formula gives 301 MB for the last row's 285. The peak is the probe's vectors. Keeping only weak sets in the hierarchy was not needed, and was not built.

## Against the release

Whole rounds on a million accounts with no processors, three seeds: the banks' mean measured error was 0.366, 0.371 and 0.380 as released, and is 0.375, 0.373 and 0.377.
Banks send 0.8 to 1.9% more. That includes every other change to their messages, and I did not separate them.
