package org.crosscut.bank.round.names;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.bank.align.Aligner;
import org.crosscut.bank.align.Slice;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.Names;

/**
 * One rank's stretch of the bank's vertices, and of each of its lists of ghosts, as agreed with the
 * peers. The stretches follow each other by rank.
 *
 * @param names slice by slice, in the order of pseudonyms
 * @param vertex by pseudonym, in the share, or -1 for an account that only other banks pay
 * @param paidBy by peer, the pseudonyms that it pays, ascending and counted from this rank's first
 * @param ghosts by peer, the vertices of the accounts that are paid there, in the peer's order
 */
public record Alignment(List<Names> names, int[] vertex, int[][] paidBy, int[][] ghosts) {
  /** Waits for the peers, and for no other rank. */
  public static Alignment of(Aligner aligner, List<Slice> slices) {
    List<Slice> own = aligner.run(slices);
    int[][] paidBy = new int[aligner.heard().size()][];
    int[][] ghosts = new int[paidBy.length][];
    Parallel.forEach(
        paidBy.length,
        peer -> {
          paidBy[peer] = paidBy(own, peer);
          ghosts[peer] =
              vertices(slices.stream().filter(s -> s.bank() == peer && peer != aligner.bank()));
        });
    return new Alignment(
        own.stream().map(Slice::names).toList(), vertices(own.stream()), paidBy, ghosts);
  }

  private static int[] vertices(Stream<Slice> slices) {
    return Tables.join(slices.map(Slice::vertex).toList());
  }

  private static int[] paidBy(List<Slice> own, int peer) {
    IntArrayList paid = new IntArrayList();
    int first = 0;
    for (Slice slice : own) {
      for (int place : slice.paidBy(peer)) {
        paid.add(first + place);
      }
      first += slice.size();
    }
    return paid.toIntArray();
  }
}
