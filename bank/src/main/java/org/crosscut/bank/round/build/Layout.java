package org.crosscut.bank.round.build;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Team;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.ledger.NamePage;
import org.crosscut.ledger.store.ByteHash;

/**
 * A vertex for each account that had a pair at some moment, and a {@link Plan} of those. It is
 * private to its bank, and serves any later cut: what no longer fits is placed among the {@link
 * Newcomers}. So a poor layout costs time and bytes, and never changes the graph. See
 * journal/standing-graph.md.
 *
 * <p>It is stored as several files, of which only the first is kept in the heap:
 *
 * <pre>
 * Head     = Envelope("crosscut.layout", 1, name:u64 numbering:u64 members:ints accounts:varint
 *                     pairs:longs inside:longs strangers:varint Plan [workers:varint])
 * Vertices = Envelope("crosscut.layout-part", 1, vertex:i32le*)     by id, or -1; 2^20 a file
 * Banks    = Envelope("crosscut.layout-part", 1, place:u8*)         by ghost; 2^22 a file
 * </pre>
 *
 * <p>{@code pairs} counts them by the district of their lower ends, and {@code inside} those that
 * had both ends in one tile.
 */
public final class Layout {
  /** Those of a divided bank without workers: one for each of two followers. */
  public static final int USUAL_DISTRICTS = 2;

  private static final String FORMAT = "crosscut.layout";
  private static final String PART = "crosscut.layout-part";
  private static final int IDS_A_FILE = 1 << 20;
  private static final int GHOSTS_A_FILE = 1 << 22;

  /** Beyond one loose pair for so many, a round is better off with a layout of its own. */
  private static final int PAIRS_A_LOOSE_ONE = 12;

  /** Of the share of pairs that was inside tiles, the part that must still be. */
  private static final double LEAST_REMAINING = 0.9;

  /** Below this a new one is made in the background, before a round has to. */
  private static final double WORN_BELOW = 0.95;

  /** A tile's pairs set the heap of whoever reads it. A new layout is asked for at half of this. */
  private static final int MOST_GROWTH = 3;

  private final IntFunction<byte[]> files;
  private final long name;
  private final long numbering;
  private final List<Integer> members;
  private final int accounts;
  private final long[] pairs;
  private final long[] inside;
  private final long strangers;
  private final Plan plan;
  private final int workers;

  /** Reads the first of the files that {@link #encode} gave now, and the others at each use. */
  public Layout(IntFunction<byte[]> files) {
    this.files = files;
    ByteReader in = Envelope.read(FORMAT, 1, files.apply(0));
    name = in.readLong();
    numbering = in.readLong();
    members = IntStream.of(in.readInts()).boxed().toList();
    accounts = in.readVarInt();
    pairs = in.readLongs();
    inside = in.readLongs();
    strangers = in.readVarLong();
    plan = Plan.read(in);
    workers = in.remaining() > 0 ? in.readVarInt() : 0;
    in.expectEnd();
  }

  /** How many a bank should have: one for each worker, as far as each then has enough to do. */
  public static int districtsFor(long pairs, int workers) {
    if (pairs < dividedPairs()) return 1;
    long useful = Math.min(workers, USUAL_DISTRICTS * pairs / dividedPairs());
    return Math.clamp(useful, USUAL_DISTRICTS, Tiles.MAX_DISTRICTS);
  }

  /**
   * A bank of at least so many pairs has several districts. Tests lower it by the system property.
   */
  public static long dividedPairs() {
    return Long.getLong("crosscut.dividedPairs", 20_000_000);
  }

  /**
   * It follows from the arguments alone, and costs as much as a round that has none.
   *
   * @param workers those of its bank
   */
  public static Layout make(ShareSource source, int workers) {
    Founding founding = new Founding(source, true, workers);
    try (Share share = founding.build(Team.SOLO, Shares.Listener.NONE, Progress.NONE)) {
      List<byte[]> files = parts(share.vertexOfId(), share.ghostBank());
      long name = 0;
      for (byte[] file : files)
        name = ByteHash.of(name, file, file.length - Long.BYTES, file.length);
      ByteWriter out = new ByteWriter().writeLong(source.numbering());
      out.writeInts(source.members().stream().mapToInt(number -> number).toArray());
      out.writeVarInt(source.accounts()).writeLongs(byDistrict(share.pairs(), Tile.ONCE));
      out.writeLongs(byDistrict(share.pairs(), Tile.INSIDE));
      out.writeVarLong(share.residue().strangers());
      founding.plan().write(out);
      out.writeVarInt(workers);
      name = ByteHash.of(name, out.lendArray(), 0, out.size());
      files.addFirst(
          Envelope.seal(FORMAT, 1, new ByteWriter().writeLong(name).toArray(), out.toArray()));
      return new Layout(files::get);
    }
  }

  private static long[] byDistrict(Pairs pairs, int kinds) {
    return IntStream.range(0, pairs.tiles().districts())
        .mapToLong(d -> Shares.entries(pairs, kinds, tile -> pairs.tiles().districtOf(tile) == d))
        .toArray();
  }

  private static List<byte[]> parts(int[] vertexOfId, byte[] ghostBank) {
    List<byte[]> parts = new ArrayList<>();
    parts.addAll(
        Parallel.mapRanges(
            vertexOfId.length,
            IDS_A_FILE,
            (from, to) ->
                Envelope.seal(PART, 1, Packed.of(Arrays.copyOfRange(vertexOfId, from, to)))));
    parts.addAll(
        Parallel.mapRanges(
            ghostBank.length,
            GHOSTS_A_FILE,
            (from, to) -> Envelope.seal(PART, 1, Arrays.copyOfRange(ghostBank, from, to))));
    return parts;
  }

  /** Files of at most about 4 MB. */
  public List<byte[]> encode() {
    return IntStream.range(0, files()).mapToObj(files).toList();
  }

  public int files() {
    return 1 + idFiles() + ghostFiles();
  }

  /** One of them. */
  public byte[] file(int number) {
    return files.apply(number);
  }

  /** As the constructor, for files that have names. */
  public static Layout decode(List<String> names, Function<String, byte[]> stored) {
    return new Layout(file -> stored.apply(names.get(file)));
  }

  private int idFiles() {
    return Math.ceilDiv(accounts, IDS_A_FILE);
  }

  private int ghostFiles() {
    return Math.ceilDiv(plan.vertices() - plan.own(), GHOSTS_A_FILE);
  }

  /** A hash of all that it says. */
  public long name() {
    return name;
  }

  public int districts() {
    return pairs.length;
  }

  /** Whether one that was made for so many workers would have no other districts. */
  public boolean isFor(int workersNow) {
    return districtsFor(pairs(), workers) == districtsFor(pairs(), workersNow);
  }

  /** Without those of newcomers. */
  public Tiles tiles(Team ranges) {
    return plan.tiles(ranges);
  }

  Plan plan() {
    return plan;
  }

  /** The bank's pairs when it was made. */
  public long pairs() {
    return LongStream.of(pairs).sum();
  }

  /** If not, every use must read all names, and a new layout is worth making. */
  public boolean isCurrent(long itsNumbering, List<Integer> itsMembers) {
    return numbering == itsNumbering && members.equals(itsMembers);
  }

  /** Whether its tiles still do for a share that has so many pairs, and so many inside tiles. */
  boolean suits(long pairsNow, long insideNow) {
    return pairsNow <= MOST_GROWTH * pairs()
        && (double) insideNow * pairs() >= LEAST_REMAINING * LongStream.of(inside).sum() * pairsNow;
  }

  /** Whether they may soon not, by the same counts of some districts. */
  public boolean isWorn(IntPredicate districts, long pairsNow, long insideNow) {
    long all = IntStream.range(0, pairs.length).filter(districts).mapToLong(d -> pairs[d]).sum();
    long within =
        IntStream.range(0, pairs.length).filter(districts).mapToLong(d -> inside[d]).sum();
    return 2 * pairsNow > MOST_GROWTH * all
        || (double) insideNow * all < WORN_BELOW * within * pairsNow;
  }

  /** Reads it for a cut or a pin. */
  public Places open(ShareSource source) {
    int[] vertexOfId = new int[source.accounts()];
    byte[] ghostBank = new byte[plan.vertices() - plan.own()];
    Arrays.fill(vertexOfId, Math.min(accounts, vertexOfId.length), vertexOfId.length, -1);
    var _ =
        Parallel.mapWithWaits(
            idFiles() + ghostFiles(),
            part ->
                part < idFiles()
                    ? readVertices(part, vertexOfId)
                    : readBanks(part - idFiles(), ghostBank));
    if (!isCurrent(source.numbering(), source.members())) refit(source, vertexOfId, ghostBank);
    return new Places(source, plan, vertexOfId, ghostBank, pairs() / PAIRS_A_LOOSE_ONE + strangers);
  }

  private int readVertices(int part, int[] into) {
    int first = part * IDS_A_FILE;
    ByteBuffer bytes = part(1 + part, Integer.BYTES * Math.min(IDS_A_FILE, accounts - first));
    int wanted = Math.clamp(into.length - first, 0, bytes.remaining() / Integer.BYTES);
    if (wanted > 0) bytes.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(into, first, wanted);
    return wanted;
  }

  private int readBanks(int part, byte[] into) {
    int first = part * GHOSTS_A_FILE;
    int count = Math.min(GHOSTS_A_FILE, into.length - first);
    part(1 + idFiles() + part, count).get(into, first, count);
    return count;
  }

  private ByteBuffer part(int file, int bytes) {
    byte[] sealed = files.apply(file);
    ByteReader in = Envelope.read(PART, 1, sealed);
    if (in.remaining() != bytes) {
      throw new FormatException(
          "part %d of a layout has %d bytes, and should have %d"
              .formatted(file, in.remaining(), bytes));
    }
    return ByteBuffer.wrap(sealed, in.position(), bytes);
  }

  /**
   * A sweep gives ids to other accounts, and a change of members moves the banks' places. An id
   * keeps its vertex if that is still of the right kind: own, or a member's ghost.
   */
  private void refit(ShareSource source, int[] vertexOfId, byte[] ghostBank) {
    int own = plan.own();
    int known = Math.min(accounts, vertexOfId.length);
    // A ghost with no account needs a bank too.
    Arrays.fill(ghostBank, (byte) ((source.bank() + 1) % source.members().size()));
    var _ =
        Parallel.mapWithWaits(
            NamePage.count(known),
            page -> {
              ShareSource.Names names = source.names(page);
              int first = page * NamePage.ACCOUNTS;
              for (int id = first; id < first + Math.min(NamePage.ACCOUNTS, known - first); id++) {
                int vertex = vertexOfId[id];
                if (vertex < 0) continue;
                int holder = names.holder(id);
                if (holder < 0 || (holder == source.bank()) != (vertex < own)) vertexOfId[id] = -1;
                else if (vertex >= own) ghostBank[vertex - own] = (byte) holder;
              }
              return page;
            });
  }
}
