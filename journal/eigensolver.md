# The eigensolver

Two problems need eigenvectors. `textbook` wants the true bottom k of a large sparse graph.
`multilevel` wants them for a small, nearly dense graph of aggregates, on the round's critical path.
They ended with different solvers over the same dense kernel and k-means.

Times are from a 32-core EPYC that other work was loading, so compare them only within a table.

## The graph of aggregates

**Problem.** At k = 2,000 the graph has about 5,000 nodes and 1.4 million edges. A prototype spent
13 s here. The budget was 0.5 s.

**Options.** The first three were priced, not built.

| Option | Cost at 5,016 nodes |
|---|---|
| LAPACK's `ssyevd` | 17.8 CPU-s, measured on one core |
| Filtered subspace iteration, 25 products with a block of 2,216 | About 35 CPU-s, from one measured 5,016³ `sgemm` (3.2 CPU-s), before any QR |
| The spectral projector by 15 squarings, then pivoted Cholesky | About 24 CPU-s as symmetric products, from the same figure |
| Eigenvectors of blocks | 0.5 CPU-s and 0.04 s, measured warm |

None of the dense options fits, even if it scaled perfectly. But the matrix is only formally dense.
A node has most of its weight on two or three siblings, and the rest spread over thousands of nodes.
So the nodes are split into strongly connected blocks, each block's principal submatrix is solved
exactly, and the k lowest modes of all blocks span the trial space. This is component mode
synthesis. k-means cannot see a rotation of its space, so the Ritz vectors are never formed, and it
runs block by block. The cost is linear in the nodes.

**What it loses.** We expected a loss on geography, where a block's border becomes a cluster's
border. There was none to see. Mean and worst cut / volume of the coarse clusters:

| Graph | Nodes, k | Whole matrix | Blocks of 256 | 128 | 64 | 32 |
|---|---|---|---|---|---|---|
| Payments, mixing 0.4 | 1,516, 600 | .4715 / .608 | .4696 / .602 | .4693 / .598 | .4690 / .593 | .4694 / .598 |
| Geography | 1,516, 600 | .1150 / .167 | .1147 / .178 | .1147 / .161 | .1150 / .202 | .1150 / .167 |
| Payments, 3.3 million accounts | 5,016, 2,000 | not run | .2090 / .354 | .2090 / .399 | .2091 / .386 | .2090 / .399 |

We chose 128. The first version (`4991f65`) solved graphs of up to 512 nodes whole. That case
bought nothing and was removed. The trial space has no checked residual: the checks on this path
are the conductances that every round measures.

**What remains is the JIT.** In a fresh JVM the same call took 0.6 to 2.2 s and 8 to 10 CPU-s,
whatever the block size. The second call took 0.1 to 0.2 s.

## No native library

The plan was OpenBLAS. On one core, in double precision:

| | OpenBLAS | Our Java |
|---|---|---|
| 100,000 × 144 times 144 × 144 | 27 GFLOPS | 13 |
| Its Gram matrix | 26 GFLOPS | 15 |
| All eigenpairs, 128 × 128 | 1.8 ms | 2.6 ms |
| All eigenpairs, 1,000 × 1,000 | 0.2 s | 1.0 s |

OpenBLAS is faster on every line. But with blocks, the default method has no dense problem larger
than 256 × 256, where the difference is milliseconds. Java needs no binary for each platform, and
its results are the same to the bit on any thread count and vector width. The price is paid by
`textbook` at large k.

## The true eigenvectors

Lanczos finds one copy of a repeated eigenvalue, so a cycle or a ring of equal cliques defeats it.
We use subspace iteration under a Chebyshev filter, with a quarter more columns than k, until each
residual is under 0.5% of the k-th eigenvalue. LOBPCG was not built: its Gram matrices are nine
times as large, and it needs three times the memory.

Three cases needed more.

- **Tiny gaps.** A polynomial's degree grows as 1 / √λ. On real Ethereum payments λ₅₀ is 4.5e-5,
  which means about 1,100 products for each filter, and a cycle of 20,000 needs more. Past degree 200
  the solver changes to inverse iteration, solved by conjugate gradients under an approximate
  Cholesky factor that is exact on trees. The shift is 1e-4 of the block's top eigenvalue, because a
  fixed tiny one would collapse the block onto the null vector.
- **A small residual is not proof.** A star's eigenvalues are 0, 2 and otherwise all 1. With 100,000
  leaves, random vectors are already near the tolerance while missing the eigenvalue 0. The solver
  always filters twice.
- **Eigenvalues below rounding.** Two cliques joined by 1e-15 have an eigenvalue that no relative
  tolerance can reach, so a residual of 1e-10 is always accepted.

| Graph | Vertices, k | λₖ | Residual | Seconds |
|---|---|---|---|---|
| email-eu-core | 986, 42 | 0.68 | 6e-4 | 0.7 |
| graphchallenge-50k | 50,000, 44 | 0.26 | 2e-4 | 2.1 |
| ethereum-xblock | 86,622, 50 | 4.5e-5 | 8e-8 | 5.8 |
| Payments, capped | 100,000, 100 | 0.16 | 4e-4 | 6.1 |
| com-dblp | 317,080, 200 | 0.013 | 1e-5 | 45 |

**A wrong guess.** We blamed com-dblp's time on the scalar sparse product, and rewrote it with the
Vector API. That took it only from 48 s to 45 s (and the uncapped payments graph from 13 s to 6 s, in
one noisy run each). We did not profile further.

**Limit.** Inverse iteration copies the graph to every worker and shares out the columns. That is
acceptable only because `textbook` already holds far more in its vectors.

## No fused multiply-add

Without the FMA instruction, Java computes `fma` in `BigDecimal`, and a round on 1,200 accounts was unfinished after 200 s. Using it only where it exists would round differently from rank to rank, and a rank that is replayed on another machine must send the same bytes.
So the kernels multiply and then add, everywhere. `Siblings` had a `Math.pow`, which may differ between processors too, and now uses `StrictMath`.

**Tests.** `VectorBoxingTest` runs every vector kernel, the banks' too, as on a processor with only SSE2, and allows no `fma` in any module.
