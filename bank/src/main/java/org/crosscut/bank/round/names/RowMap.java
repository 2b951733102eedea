package org.crosscut.bank.round.names;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.crosscut.bank.align.NameSource;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.jspecify.annotations.Nullable;

/**
 * Joins a share's vertices to the numbering that the other sites know. Every range has all of it.
 *
 * <p>A <em>seat</em> is a row of the bank's roster or, from the number of rows on, a place in its
 * lists of ghosts. Rows go piece by piece, and within a piece by this round's pseudonyms. Accounts
 * that only other banks pay are in no pair of the share, and have the last rows as a block of their
 * own. A row's <em>slot</em> is its vertex, and those <em>late</em> rows have the slots after the
 * own vertices.
 */
public final class RowMap {
  private static final int GRAIN = 1 << 16;

  private final Seating seating;
  private final Numbers numbers;
  private final NameSource names;
  private final int[] seatOfVertex;
  private final int own;
  private final int rows;
  private final int firstLateRow;

  /** Each peer's first seat, and then the number of seats. */
  private final int[] ghostStarts;

  private final Int2IntMap lateRowOfId;
  private final Map<Integer, byte[]> rosterEntries = new ConcurrentHashMap<>();
  private volatile @Nullable ForClose forClose;

  /** What is not in the heap at the sampler's peak. */
  @SuppressWarnings("ArrayRecordComponent")
  private record ForClose(int[] idOfVertex, int[][] paidRows) {}

  RowMap(Seating seating, NameSource names) {
    this.seating = seating;
    this.numbers = seating.numbers;
    this.names = names;
    this.seatOfVertex = seating.seatOfVertex;
    this.own = numbers.own();
    this.rows = seating.slotOfRow.length;
    this.firstLateRow = rows - seating.idOfLateRow.length;
    this.ghostStarts = new int[seating.ghosts.length + 1];
    Arrays.setAll(
        ghostStarts, i -> i == 0 ? rows : ghostStarts[i - 1] + seating.ghosts[i - 1].length);
    this.lateRowOfId =
        new Int2IntOpenHashMap(seating.idOfLateRow, IntStream.range(firstLateRow, rows).toArray());
    lateRowOfId.defaultReturnValue(-1);
  }

  /** Each bank's log position, as it told this one. */
  public List<Long> cuts() {
    return seating.cuts;
  }

  /** The share's own vertices, with a pair or not. */
  public int own() {
    return own;
  }

  public int rows() {
    return rows;
  }

  public int slots() {
    return own() + rows - firstLateRow;
  }

  /** The share's, with its ghosts. */
  public int vertices() {
    return seatOfVertex.length;
  }

  public int seats() {
    return ghostStarts[ghostStarts.length - 1];
  }

  /** Each block's first row, and then the number of rows. */
  public int[] blockStarts() {
    return seating.blockStarts;
  }

  /** The rows of all vertices before this one, which begins a piece or is the first ghost. */
  public int rowsBefore(int vertex) {
    int piece = Arrays.binarySearch(numbers.pieceStarts(), vertex);
    if (piece < 0) throw new IllegalArgumentException("no piece begins at vertex " + vertex);
    return seating.pieceRows[piece];
  }

  /** The seat at which a peer's list begins; for the number of banks, where the last ends. */
  public int ghostStart(int peer) {
    return ghostStarts[peer];
  }

  /** The vertices of a stretch of a peer's list. */
  public int[] ghosts(int peer, int from, int to) {
    return Arrays.copyOfRange(seating.ghosts[peer], from, to);
  }

  /** By vertex; -1 for one with no pair. It must not be changed. */
  public int[] seatOfVertex() {
    return seatOfVertex;
  }

  /** -1 for a late row. */
  public int vertexOf(int seat) {
    if (seat < rows) return seat < firstLateRow ? seating.slotOfRow[seat] : -1;
    int peer = bankOfSeat(seat);
    return seating.ghosts[peer][seat - ghostStarts[peer]];
  }

  /** Copies the values of the rows that have vertices. */
  public void toVertices(int[] byRow, int[] byVertex) {
    int[] vertex = seating.slotOfRow;
    Parallel.forRange(
        firstLateRow,
        GRAIN,
        (from, to) -> {
          for (int row = from; row < to; row++) byVertex[vertex[row]] = byRow[row];
        });
  }

  /** The same for bytes, into a new array by own vertex. */
  public byte[] toVertices(byte[] byRow) {
    int[] vertex = seating.slotOfRow;
    byte[] byVertex = new byte[own()];
    Parallel.forRange(
        firstLateRow,
        GRAIN,
        (from, to) -> {
          for (int row = from; row < to; row++) byVertex[vertex[row]] = byRow[row];
        });
    return byVertex;
  }

  /** The reverse. Late rows take their values from {@code before}. */
  public void toRows(int[] byVertex, int[] before, int[] byRow) {
    int[] vertex = seating.slotOfRow;
    Parallel.forRange(
        firstLateRow,
        GRAIN,
        (from, to) -> {
          for (int row = from; row < to; row++) byRow[row] = byVertex[vertex[row]];
        });
    System.arraycopy(before, firstLateRow, byRow, firstLateRow, rows - firstLateRow);
  }

  /** The peer in whose list a ghost's seat is. */
  public int bankOfSeat(int seat) {
    int banks = seating.ghosts.length;
    int peer = 0;
    for (int step = Integer.highestOneBit(banks); step > 0; step /= 2) {
      if (peer + step < banks && ghostStarts[peer + step] <= seat) peer += step;
    }
    return peer;
  }

  /** -1 for an account with none. Beyond the ledger's ids it takes those of {@link #names}. */
  public int seatOfId(int id) {
    int vertex = numbers.liveVertexOf(id);
    return vertex >= 0 ? seatOfVertex[vertex] : lateRowOfId.get(id);
  }

  /** The same for all ids, but with -1 for a ghost too. It is made anew at each call. */
  public int[] rowsOfIds() {
    int[] vertexOfId = numbers.vertexOfId();
    int[] rowOfId = new int[names.ids()];
    Arrays.fill(rowOfId, own == 0 ? 0 : vertexOfId.length, rowOfId.length, -1);
    Parallel.forRange(
        own == 0 ? 0 : vertexOfId.length,
        GRAIN,
        (from, to) -> {
          // A branch on whether it is a ghost would keep the cache's misses from overlapping.
          for (int id = from; id < to; id++) {
            int isOwn = (vertexOfId[id] - own & ~vertexOfId[id]) >> 31;
            rowOfId[id] = seatOfVertex[vertexOfId[id] & isOwn] | ~isOwn;
          }
        });
    for (int row = firstLateRow; row < rows; row++) {
      rowOfId[seating.idOfLateRow[row - firstLateRow]] = row;
    }
    return rowOfId;
  }

  /** The ledger's id for each of a few seats, or -1 where it lacks the account. */
  public int[] idsOf(int[] seats) {
    return Arrays.stream(nameIdsOf(seats)).map(id -> id < ledgerIds() ? id : -1).toArray();
  }

  /** The same with the ids of {@link #names}, which has every account. */
  public int[] nameIdsOf(int[] seats) {
    int[] idOfVertex = forClose().idOfVertex;
    return Arrays.stream(seats)
        .map(seat ->
            vertexOf(seat) < 0
                ? seating.idOfLateRow[seat - firstLateRow]
                : idOfVertex[vertexOf(seat)])
        .toArray();
  }

  /** Makes what only the close asks for, which is otherwise made when it first does. */
  public void prepareClose() {
    var _ = forClose();
  }

  private ForClose forClose() {
    ForClose made = forClose;
    if (made != null) return made;
    int[] vertexOfId = numbers.vertexOfId();
    int[] ids = new int[vertices()];
    Parallel.forRange(
        vertexOfId.length,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            if (vertexOfId[id] >= 0) ids[vertexOfId[id]] = id;
          }
        });
    int[][] paid = new int[seating.paidSlots.length][];
    Parallel.forEach(
        paid.length, peer -> paid[peer] = rowsOf(paidSlots(peer), 0, paidSlots(peer).length));
    made = new ForClose(ids, paid);
    forClose = made;
    return made;
  }

  private int[] rowsOf(int[] slots, int from, int to) {
    int[] seats = new int[to - from];
    for (int i = 0; i < seats.length; i++) {
      int slot = slots[from + i];
      seats[i] = slot < own ? seatOfVertex[slot] : slot - own + firstLateRow;
    }
    return seats;
  }

  /** The size of the ledger's dictionary. */
  public int ledgerIds() {
    return numbers.vertexOfId().length;
  }

  public NameSource names() {
    return names;
  }

  /** The slots that a peer pays, in the order of its list. */
  public int[] paidSlots(int peer) {
    return seating.paidSlots[peer];
  }

  /** The same as rows. */
  public int[] paid(int peer) {
    return forClose().paidRows[peer];
  }

  public UploadHeader header(Map<String, Double> errors) {
    List<UploadHeader.Peer> peers =
        IntStream.range(0, seating.ghosts.length)
            .mapToObj(peer ->
                new UploadHeader.Peer(
                    cuts().get(peer), seating.ghosts[peer].length, paidSlots(peer).length))
            .toList();
    return new UploadHeader(rows, peers, errors);
  }

  /** Codes one of the roster's pages. */
  public byte[] rosterPage(int page) {
    byte[] coded = seating.roster.encode(page, seating.paidSlots, this::rowsOf);
    rosterEntries.put(page, Upload.entry(coded));
    return coded;
  }

  /** What an upload's index says of that page. */
  public byte[] rosterEntry(int page) {
    byte[] known = rosterEntries.get(page);
    return known != null ? known : Upload.entry(rosterPage(page));
  }
}
