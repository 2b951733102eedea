package org.crosscut.bank.round.names;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.GhostLabels;

/**
 * A bank's rows and then one list for each peer, end to end, cut into the pieces that travel as one
 * message each. The cuts do not depend on the team, so sender and receiver agree on them. Each rank
 * <em>holds</em> a range of whole pieces, and a <em>table</em> is its values for that range.
 */
public final class Pieces {
  /** In place of a peer, for a piece of the rows. */
  private static final int ROWS = -1;

  /**
   * A piece that this rank holds. One of the rows is an {@link EdgePage}'s.
   *
   * @param number within its list
   * @param from where it begins in a table
   */
  public record Piece(int peer, int number, int from, int to) {
    public int size() {
      return to - from;
    }

    public int[] of(int[] table) {
      return Arrays.copyOfRange(table, from, to);
    }

    public void fill(int[] table, int[] values) {
      System.arraycopy(values, 0, table, from, size());
    }
  }

  private final Team team;
  private final Partition lists;
  private final Partition holders;
  private final List<Piece> held = new ArrayList<>();

  public Pieces(Team team, int rows, int[] lengthByPeer) {
    this.team = team;
    this.lists = Partition.ofSizes(Tables.join(List.of(new int[] {rows}, lengthByPeer)));
    Partition even = Partition.even(lists.total(), team.size());
    int[] sizes = new int[team.size()];
    for (int peer = ROWS; peer < lengthByPeer.length; peer++) {
      int most = peer == ROWS ? EdgePage.ROWS : GhostLabels.SEGMENT;
      for (int number = 0; number < Math.ceilDiv(length(peer), most); number++) {
        int size = Math.min(most, length(peer) - number * most);
        int rank = even.owner(start(peer) + number * most + size / 2);
        if (rank == team.rank()) {
          held.add(new Piece(peer, number, sizes[rank], sizes[rank] + size));
        }
        sizes[rank] += size;
      }
    }
    this.holders = Partition.ofSizes(sizes);
  }

  public int rows() {
    return length(ROWS);
  }

  /** Where a peer's list begins. */
  public int start(int peer) {
    return lists.first(peer + 1);
  }

  public int length(int peer) {
    return lists.count(peer + 1);
  }

  public int total() {
    return lists.total();
  }

  public Partition holders() {
    return holders;
  }

  /** The first entry that this rank holds. */
  public int first() {
    return holders.first(team.rank());
  }

  /** How many of a table's entries, which are its first, are rows. */
  public int heldRows() {
    return Math.clamp(rows() - first(), 0, holders.count(team.rank()));
  }

  public List<Piece> ofRows() {
    return held.stream().filter(piece -> piece.peer == ROWS).toList();
  }

  public List<Piece> ofPeers() {
    return held.stream().filter(piece -> piece.peer != ROWS).toList();
  }

  /** A new table with one value throughout. */
  public int[] table(int value) {
    int[] table = new int[holders.count(team.rank())];
    Arrays.fill(table, value);
    return table;
  }

  /** A plan to read, or fold into, these entries of tables. Collective. */
  public Remote at(int[] entries) {
    return new Remote(team, holders, entries);
  }
}
