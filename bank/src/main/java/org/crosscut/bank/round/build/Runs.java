package org.crosscut.bank.round.build;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Sparsifier;

/**
 * Which of a share's vertices are whose. They stand block by block. A block is a <em>run</em> of
 * the bank's own accounts, and then one run for each bank of the ghosts that those pay. So a ghost
 * mostly falls to the rank of its payer. Every rank knows all runs.
 *
 * @param ranges the vertices, dealt to runs as if those were ranks
 */
public record Runs(int banks, Partition ranges) {
  private static final int GRAIN = 1 << 16;

  /** The run of a block's accounts on one side, as {@link AccountHashes} number those. */
  static int number(int banks, int block, int side) {
    return block * (banks + 1) + side;
  }

  public int vertices() {
    return ranges.total();
  }

  public int blocks() {
    return ranges.ranks() / (banks + 1);
  }

  /** The block's first vertex. Its own accounts go on until {@link #firstGhost}. */
  int first(int block) {
    return ranges.first(number(banks, block, 0));
  }

  int firstGhost(int block) {
    return ranges.first(number(banks, block, 1));
  }

  public int ownAccounts() {
    return IntStream.range(0, blocks()).map(block -> firstGhost(block) - first(block)).sum();
  }

  /** Each block's first row, and then their number. Rows that are no vertex here join block 0. */
  public int[] blockStarts(int rows) {
    int[] starts = new int[blocks() + 1];
    starts[blocks()] = rows;
    for (int block = blocks() - 1; block > 0; block--) {
      starts[block] = starts[block + 1] - (firstGhost(block) - first(block));
    }
    return starts;
  }

  /** Gives a vertex's block, without a search. */
  public IntUnaryOperator blockFinder() {
    Owners runOf = new Owners(ranges);
    int[] blockOfRun = IntStream.range(0, ranges.ranks()).map(run -> run / (banks + 1)).toArray();
    return vertex -> blockOfRun[runOf.of(vertex)];
  }

  /** The vertices' blocks, with zero for a vertex of -1. */
  public int[] blocksOf(int[] vertex) {
    IntUnaryOperator blockOf = blockFinder();
    int[] block = new int[vertex.length];
    Parallel.forRange(
        vertex.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            block[i] = vertex[i] < 0 ? 0 : blockOf.applyAsInt(vertex[i]);
          }
        });
    return block;
  }

  public boolean isOwn(int vertex) {
    return bankOfRun(ranges.owner(vertex)) == Sparsifier.OWN;
  }

  /** For each of the graph's slots, a ghost's bank, or else {@link Sparsifier#OWN}. */
  byte[] ghostBanks(Graph graph) {
    byte[] bank = new byte[graph.slots()];
    byte[] ofRun = new byte[ranges.ranks()];
    for (int run = 0; run < ofRun.length; run++) {
      ofRun[run] = bankOfRun(run);
    }
    Owners runOf = new Owners(ranges);
    Parallel.forRange(
        bank.length,
        GRAIN,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            bank[slot] = ofRun[runOf.of(graph.globalId(slot))];
          }
        });
    return bank;
  }

  private byte bankOfRun(int run) {
    int side = run % (banks + 1);
    return side == 0 ? Sparsifier.OWN : (byte) (side - 1);
  }
}
