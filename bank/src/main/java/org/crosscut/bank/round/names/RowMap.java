package org.crosscut.bank.round.names;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Alignment;
import org.crosscut.bank.align.NameSource;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.base.files.MemorySpill;
import org.crosscut.bsp.Owners;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.UploadHeader;
import org.jspecify.annotations.Nullable;

/**
 * Joins a share's vertices to the numbering that the other sites know. Every rank has all of it.
 *
 * <p>A <em>seat</em> is a row of the bank's roster or, from the number of rows on, a place in its
 * lists of ghosts. An own account's row is its vertex. Accounts that only other banks pay are in no
 * pair of the share, and have the last rows as a block of their own.
 */
public final class RowMap implements AutoCloseable {
  private static final int GRAIN = 1 << 16;

  private final List<Long> cuts;
  private final NameSource names;
  private final int ledgerIds;
  private final int own;
  private final int rows;
  private final int[] blockStarts;

  /** Each peer's first seat, and then the number of seats. */
  private final int[] ghostStarts;

  // Of ghosts, counted from the first one's vertex and seat.
  private final int[] seatOfGhost;
  private final int[] vertexOfGhost;

  // Of the rows with no vertex.
  private final int[] idOfLateRow;
  private final Int2IntMap lateRowOfId;

  private final int[][] paid;
  private final List<byte[]> rosterPages;

  // Neither is in the heap at the sampler's peak.
  private int[] vertexOfId;
  private int[] idOfVertex = {};
  private @Nullable MemorySpill idsAside;

  /** {@code ghosts} has each peer's list as ids. */
  RowMap(
      List<Long> cuts,
      NameSource names,
      int[] vertexOfId,
      int[] ownBlocks,
      Alignment agreed,
      int[][] ghosts) {
    this.cuts = cuts;
    this.names = names;
    this.vertexOfId = vertexOfId;
    this.ledgerIds = vertexOfId.length;
    this.own = ownBlocks[ownBlocks.length - 1];
    this.rows = agreed.id().length;
    this.blockStarts = Arrays.copyOf(ownBlocks, ownBlocks.length + 1);
    blockStarts[ownBlocks.length] = rows;

    int[] rowOf = vertices(agreed.id());
    int[] late = Indices.where(rows, pseudonym -> rowOf[pseudonym] < 0);
    this.idOfLateRow = Tables.select(agreed.id(), late);
    this.lateRowOfId = new Int2IntOpenHashMap(late.length);
    lateRowOfId.defaultReturnValue(-1);
    for (int i = 0; i < late.length; i++) {
      rowOf[late[i]] = own + i;
      lateRowOfId.put(idOfLateRow[i], own + i);
    }
    this.rosterPages = encodeRoster(rowOf, agreed.paidBy());
    this.paid = agreed.paidBy();
    Parallel.forEach(paid.length, peer -> paid[peer] = Tables.select(rowOf, paid[peer]));

    this.ghostStarts = new int[ghosts.length + 1];
    Arrays.setAll(
        ghostStarts, i -> i == 0 ? rows : Math.addExact(ghostStarts[i - 1], ghosts[i - 1].length));
    this.vertexOfGhost = vertices(Tables.join(List.of(ghosts)));
    this.seatOfGhost = new int[vertexOfGhost.length];
    Parallel.forRange(
        seatOfGhost.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) seatOfGhost[vertexOfGhost[i] - own] = rows + i;
        });
  }

  private List<byte[]> encodeRoster(int[] rowOf, int[][] paidBy) {
    Owners blocks = new Owners(new Partition(blockStarts));
    Roster roster = new Roster(blockStarts.length - 1, new int[rows], paidBy);
    return Parallel.map(
        RosterPage.count(rows),
        page -> {
          int from = page * RosterPage.PSEUDONYMS;
          int to = from + Math.min(rows - from, RosterPage.PSEUDONYMS);
          for (int i = from; i < to; i++) roster.block()[i] = blocks.of(rowOf[i]);
          return RosterPage.encode(roster, rowOf, rows, from, to);
        });
  }

  private int[] vertices(int[] ids) {
    int[] vertices = new int[ids.length];
    Parallel.forRange(
        ids.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) vertices[i] = vertexOfId(ids[i]);
        });
    return vertices;
  }

  private int vertexOfId(int id) {
    return id < vertexOfId.length ? vertexOfId[id] : -1;
  }

  /** Each bank's log position, as it told this one. */
  public List<Long> cuts() {
    return cuts;
  }

  /** The bank's own accounts in its share, which are the first vertices and the first rows. */
  public int own() {
    return own;
  }

  public int rows() {
    return rows;
  }

  /** The share's, with its ghosts. */
  public int vertices() {
    return own + seatOfGhost.length;
  }

  public int seats() {
    return rows + seatOfGhost.length;
  }

  /** Each block's first row, and then the number of rows. */
  public int[] blockStarts() {
    return blockStarts;
  }

  /** The seat at which a peer's list begins; for the number of banks, where the last ends. */
  public int ghostStart(int peer) {
    return ghostStarts[peer];
  }

  /** The vertices of a stretch of a peer's list. */
  public int[] ghosts(int peer, int from, int to) {
    int first = ghostStarts[peer] - rows;
    return Arrays.copyOfRange(vertexOfGhost, first + from, first + to);
  }

  public int seatOf(int vertex) {
    return vertex < own ? vertex : seatOfGhost[vertex - own];
  }

  /** -1 for a row that only other banks pay. */
  public int vertexOf(int seat) {
    return seat >= rows ? vertexOfGhost[seat - rows] : seat < own ? seat : -1;
  }

  /** The peer in whose list a ghost's seat is. */
  public int bankOfSeat(int seat) {
    int peer = 0;
    for (int step = Integer.highestOneBit(paid.length); step > 0; step /= 2) {
      if (peer + step < paid.length && ghostStarts[peer + step] <= seat) peer += step;
    }
    return peer;
  }

  /** -1 for an account with none. */
  public int seatOfId(int id) {
    int vertex = vertexOfId(id);
    return vertex >= 0 ? seatOf(vertex) : lateRowOfId.get(id);
  }

  /** -1 for a ghost too. Beyond the ledger's ids it takes those of {@link #names}. */
  public int rowOfId(int id) {
    int vertex = vertexOfId(id);
    return vertex < 0 ? lateRowOfId.get(id) : vertex | (own - 1 - vertex) >> 31;
  }

  /** The ledger's id for each of a few seats, or -1 where it lacks the account. */
  public int[] idsOf(int[] seats) {
    return Arrays.stream(nameIdsOf(seats)).map(id -> id < vertexOfId.length ? id : -1).toArray();
  }

  /** The same with the ids of {@link #names}, which has every account. */
  public int[] nameIdsOf(int[] seats) {
    return Arrays.stream(seats)
        .map(seat -> vertexOf(seat) < 0 ? idOfLateRow[seat - own] : idOfVertex[vertexOf(seat)])
        .toArray();
  }

  /** Moves what it knows of ids to the disk. Nothing may be asked of them until they are back. */
  public void setIdsAside() {
    idsAside = MemorySpill.onDisk();
    idsAside.write(0, MemorySegment.ofArray(vertexOfId));
    vertexOfId = new int[0];
  }

  /** From then on seats have ids too. */
  public void takeIdsBack() {
    int[] vertices = new int[ledgerIds];
    try (MemorySpill file = Objects.requireNonNull(idsAside)) {
      file.read(0, MemorySegment.ofArray(vertices));
    }
    int[] ids = new int[vertices()];
    Parallel.forRange(
        ledgerIds,
        GRAIN,
        (from, to) -> {
          for (int id = from; id < to; id++) {
            if (vertices[id] >= 0) ids[vertices[id]] = id;
          }
        });
    vertexOfId = vertices;
    idOfVertex = ids;
  }

  /** The size of the ledger's dictionary. */
  public int ledgerIds() {
    return ledgerIds;
  }

  public NameSource names() {
    return names;
  }

  /** The rows that a peer pays, in the order of its list. */
  public int[] paid(int peer) {
    return paid[peer];
  }

  public UploadHeader header(Map<String, Double> errors) {
    List<UploadHeader.Peer> peers =
        IntStream.range(0, paid.length)
            .mapToObj(peer ->
                new UploadHeader.Peer(
                    cuts.get(peer), ghostStarts[peer + 1] - ghostStarts[peer], paid[peer].length))
            .toList();
    return new UploadHeader(rows, peers, errors);
  }

  /** The coded {@link RosterPage}s. */
  public List<byte[]> rosterPages() {
    return rosterPages;
  }

  @Override
  public void close() {
    if (idsAside != null) idsAside.close();
    names.close();
  }
}
