package org.crosscut.bank.round.names;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.bank.align.Alignment;
import org.crosscut.base.Counts;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Tables;

/** Gives a share's vertices their seats, once the peers have agreed on the ghosts. */
final class Seating {
  private static final int GRAIN = 1 << 16;

  /** The chunks that deal rows to pieces each count every piece. */
  private static final int MOST_CHUNKS = 32;

  final Numbers numbers;
  final List<Long> cuts;

  /** By vertex, or -1. */
  final int[] seatOfVertex;

  /** By peer, its list of ghosts as vertices. */
  final int[][] ghosts;

  /** Each piece's first row, then the first row with no pair, and then the number of rows. */
  final int[] pieceRows;

  /** By row, the vertex, or one after the own vertices for a row with no pair. */
  final int[] slotOfRow;

  final int[] idOfLateRow;

  /** By peer, the slots that it pays, in the order of its list. */
  final int[][] paidSlots;

  final int[] blockStarts;
  final RosterDraft roster;

  /** It takes over the arrays. {@code ghosts} has each peer's list as ids. */
  Seating(Numbers numbers, List<Long> cuts, Alignment agreed, int[][] ghosts) {
    this.numbers = numbers;
    this.cuts = List.copyOf(cuts);
    this.seatOfVertex = new int[numbers.vertices()];
    Parallel.forRange(
        seatOfVertex.length, GRAIN, (from, to) -> Arrays.fill(seatOfVertex, from, to, -1));
    this.ghosts = ghosts;
    for (int[] list : ghosts) lookUpInPlace(numbers.vertexOfId(), list);

    int[] ids = agreed.id();
    int[] slot = slotsOf(ids);
    int[] late = Indices.where(slot.length, pseudonym -> slot[pseudonym] < 0);
    this.idOfLateRow = Tables.select(ids, late);
    for (int i = 0; i < late.length; i++) slot[late[i]] = numbers.own() + i;
    this.slotOfRow = new int[slot.length];
    this.pieceRows = new int[numbers.pieceStarts().length + 1];
    deal(slot, late.length, ids);
    seatGhosts(slot.length);

    this.paidSlots = agreed.paidBy();
    this.blockStarts = dropEmpty();
    this.roster = new RosterDraft(blockStarts, paidSlots);
    for (int[] paid : paidSlots) lookUpInPlace(slot, paid);
  }

  /** Replaces each key by the table's entry. */
  private static void lookUpInPlace(int[] table, int[] keys) {
    Parallel.forRange(
        keys.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) keys[i] = table[keys[i]];
        });
  }

  /** -1 for an account with no pair. */
  private int[] slotsOf(int[] ids) {
    int[] vertexOfId = numbers.vertexOfId();
    int[] slots = new int[ids.length];
    Parallel.forRange(
        ids.length,
        GRAIN,
        (from, to) -> {
          // Two loops, so that many misses of the cache are under way at once.
          for (int i = from; i < to; i++)
            slots[i] = ids[i] < vertexOfId.length ? vertexOfId[ids[i]] : -1;
          for (int i = from; i < to; i++) slots[i] = numbers.ifLive(slots[i]);
        });
    return slots;
  }

  /** A stable sort by piece. The arrays are by pseudonym, and the last is scratch space. */
  private void deal(int[] slot, int late, int[] piece) {
    int[] starts = Arrays.copyOf(numbers.pieceStarts(), pieceRows.length);
    int pieces = starts.length - 1;
    starts[pieces] = numbers.own() + late;
    Owners pieceOf = new Owners(new Partition(starts));
    int grain = Math.max(GRAIN, Math.ceilDiv(slot.length, MOST_CHUNKS));
    int[][] next =
        Parallel.mapRanges(
                slot.length,
                grain,
                (from, to) -> {
                  int[] counts = new int[pieces];
                  for (int i = from; i < to; i++) counts[piece[i] = pieceOf.of(slot[i])]++;
                  return counts;
                })
            .toArray(int[][]::new);
    for (int p = 0; p < pieces; p++) {
      pieceRows[p + 1] = Counts.toStartsInPlace(next, p, pieceRows[p]);
    }
    Parallel.forRange(
        slot.length,
        grain,
        (from, to) -> {
          int[] places = next[from / grain];
          for (int i = from; i < to; i++) slotOfRow[places[piece[i]]++] = slot[i];
        });
    Parallel.forRange(
        pieceRows[pieces - 1],
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) seatOfVertex[slotOfRow[i]] = i;
        });
  }

  private void seatGhosts(int rows) {
    int next = rows;
    for (int[] list : ghosts) {
      int first = next;
      next = Math.addExact(next, list.length);
      Parallel.forRange(
          list.length,
          GRAIN,
          (from, to) -> {
            for (int i = from; i < to; i++) seatOfVertex[list[i]] = first + i;
          });
    }
  }

  /** The hub is told of no piece without rows, but for the last. Returns the others' starts. */
  private int[] dropEmpty() {
    IntArrayList starts = new IntArrayList();
    for (int p = 0; p < pieceRows.length - 1; p++) {
      if (pieceRows[p + 1] > pieceRows[p] || p == pieceRows.length - 2) starts.add(pieceRows[p]);
    }
    starts.add(slotOfRow.length);
    return starts.toIntArray();
  }
}
