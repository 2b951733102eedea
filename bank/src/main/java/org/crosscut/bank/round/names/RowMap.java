package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.base.Column;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.Sha256;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Roster;

/**
 * Joins the share's private numbering to the one agreed with the peers. Only rank 0 holds it.
 *
 * <p>A <em>seat</em> is a row of the bank's roster or, from the number of rows on, a place in its
 * lists of ghosts. Every vertex of the share has one. So has an account that is only paid by other
 * banks, although the share lacks it.
 *
 * @param roster the pages of the {@link Roster}
 * @param ghostStarts each bank's first seat for ghosts, then the number of seats
 * @param paidRows by peer, the rows of its ghosts in the order of its list
 */
public record RowMap(
    List<byte[]> roster,
    int[] blockStarts,
    int[] ghostStarts,
    Column seatOfVertex,
    List<Column> paidRows) {
  public int rows() {
    return ghostStarts[0];
  }

  public int seats() {
    return ghostStarts[ghostStarts.length - 1];
  }

  public int[] paidRows(int peer) {
    return paidRows.get(peer).toArray();
  }

  /** For any range of vertices, the values that are given by seat. */
  public Parallel.RangeMap<int[]> toVertices(int[] bySeat) {
    return (from, to) -> Tables.select(bySeat, seatOfVertex.range(from, to));
  }

  /** By vertex, the values that are given by seat. */
  public byte[] toVertices(byte[] bySeat) {
    byte[] byVertex = new byte[seatOfVertex.size()];
    int vertex = 0;
    for (int[] seats : seatOfVertex.slices()) {
      for (int seat : seats) {
        byVertex[vertex++] = bySeat[seat];
      }
    }
    return byVertex;
  }

  /** By seat, the values that are given by vertex, or else {@code missing}. */
  public byte[] toSeats(byte[] byVertex, byte missing) {
    byte[] bySeat = new byte[seats()];
    Arrays.fill(bySeat, missing);
    int vertex = 0;
    for (int[] seats : seatOfVertex.slices()) {
      for (int seat : seats) {
        bySeat[seat] = byVertex[vertex++];
      }
    }
    return bySeat;
  }

  /** The vertices that have the given seats, and each one's seat. */
  public Column.Found verticesOf(int[] seats) {
    BitSet wanted = new BitSet(seats());
    Arrays.stream(seats).forEach(wanted::set);
    return seatOfVertex.find(wanted);
  }

  /** Equal for seatings that would give equal uploads. */
  public String digest() {
    Sha256 digest = new Sha256();
    roster.forEach(digest::add);
    seatOfVertex.slices().forEach(seats -> digest.add(Packed.of(seats)));
    return digest.hex();
  }
}
