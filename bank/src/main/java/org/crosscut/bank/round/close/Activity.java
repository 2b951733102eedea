package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.names.OwnNames;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.ledger.store.ByteHash;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Which seats' edges have changed since the last clustering, by checksums that its label table
 * keeps: 16 bits for each bucket of seats. A seat that shares a bucket with a changed one counts as
 * changed too.
 *
 * <p>An account's payments with {@link NonMembers} are in the bucket of its number in the ledger. A
 * last, odd byte says that the checksums have any.
 */
final class Activity {
  private static final int BUCKETS_A_SEAT = 16;
  private static final int FEWEST_BUCKETS = 1 << 10;
  private static final int MOST_BUCKETS = 1 << 17;

  /** A bank is quiet if at most half of its buckets in use have changed, or only so many. */
  private static final int FEW_CHANGES = 256;

  private static final int GRAIN = 1 << 13;

  private final RowMap map;

  /** By seat, a number that lasts from round to round, and whose low bits are its bucket. */
  private final int[] key;

  private final short[] sums;

  /** By bucket, of the fewer that either round had. */
  private final boolean[] changed;

  private final boolean isQuiet;
  private final NonMembers nonMembers;
  private final boolean hadNonMembers;

  /** {@code earlier} is empty if there is nothing to compare with. Collective. */
  Activity(BuiltShare built, OwnNames names, RowMap map, NonMembers nonMembers, byte[] earlier) {
    this.nonMembers = nonMembers;
    this.hadNonMembers = earlier.length % Short.BYTES > 0;
    this.map = map;
    this.key = keys(built, names);
    long wanted = Long.highestOneBit((long) BUCKETS_A_SEAT * map.seats().total());
    this.sums = sums(Math.clamp(wanted, FEWEST_BUCKETS, MOST_BUCKETS));
    short[] before = new short[earlier.length / Short.BYTES];
    ByteBuffer.wrap(earlier).asShortBuffer().get(before);
    this.changed = new boolean[Math.min(sums.length, before.length)];
    this.isQuiet = before.length > 0 && compare(folded(before), folded(sums));
  }

  static int keyOf(int numberInLedger) {
    return (int) Hashing.mix(0, numberInLedger);
  }

  /** A row goes by its name, since the ledger may lack it, and a ghost by its id there. */
  private int[] keys(BuiltShare built, OwnNames names) {
    Graph graph = map.graph();
    int[] places = Indices.where(built.vertexOfPlace().length, p -> built.vertexOfPlace()[p] >= 0);
    int[] byVertex = new int[graph.owned()];
    new Remote(map.team(), graph.partition(), Tables.select(built.vertexOfPlace(), places))
        .storeInto(
            byVertex, Arrays.stream(places).map(p -> keyOf(built.places().idAt(p))).toArray());
    int[] bySeat = map.fromVertices(byVertex, map.seats().table(0));
    int[] byName =
        Tables.join(
            Parallel.map(
                names.slices().size(),
                i ->
                    Arrays.stream(
                            names
                                .slices()
                                .get(i)
                                .hashes((b, from, to) -> ByteHash.of(0, b, from, to)))
                        .mapToInt(hash -> (int) hash)
                        .toArray()));
    map.seats().at(Tables.join(names.rows())).storeInto(bySeat, byName);
    return bySeat;
  }

  /**
   * A seat's sum covers each edge's weight and other end, since a corrected payment may keep its
   * amount. A bank that stops paying a row has no seat for it, so the row's covers who pays it too.
   */
  private short[] sums(int buckets) {
    Graph graph = map.graph();
    int[] keyOfSlot = map.toSlots(key);
    int[] byVertex = new int[graph.owned()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
              long otherEnd = (long) keyOfSlot[graph.target()[e]] << Integer.SIZE;
              int weight = Float.floatToRawIntBits(graph.weight()[e]);
              byVertex[v] += (int) Hashing.mix(1, otherEnd | weight);
            }
          }
        });
    int[] bySeat = map.fromVertices(byVertex, map.seats().table(0));
    int[] payers = map.paid().table(0);
    for (Pieces.Piece piece : map.paid().ofPeers()) {
      Arrays.fill(payers, piece.from(), piece.to(), (int) Hashing.mix(2, piece.peer()));
    }
    map.addFromPaid(payers, bySeat);
    long[] own = new long[buckets];
    for (int seat = 0; seat < key.length; seat++) {
      own[key[seat] & buckets - 1] += (short) Hashing.mix(key[seat], bySeat[seat]);
    }
    nonMembers.addChecksums(own);
    long[] all = Collectives.sum(map.team(), own);
    short[] low = new short[buckets];
    IntStream.range(0, buckets).forEach(bucket -> low[bucket] = (short) all[bucket]);
    return low;
  }

  private short[] folded(short[] table) {
    short[] fewer = new short[changed.length];
    for (int bucket = 0; bucket < table.length; bucket++) {
      fewer[bucket & fewer.length - 1] += table[bucket];
    }
    return fewer;
  }

  /** Marks the changes, and returns whether they are few. */
  private boolean compare(short[] before, short[] now) {
    int inUse = 0;
    int changes = 0;
    for (int bucket = 0; bucket < now.length; bucket++) {
      changed[bucket] = before[bucket] != now[bucket];
      changes += changed[bucket] ? 1 : 0;
      inUse += now[bucket] == 0 ? 0 : 1;
    }
    return changes <= Math.max(FEW_CHANGES, inUse / 2);
  }

  /** Whether most seats are known to be as they were. The same at every rank. */
  boolean isQuiet() {
    return isQuiet;
  }

  /** At rank 0 of a quiet bank, the tallies that have a changed seat, ascending. Collective. */
  int[] touchedIn(Watchlist list, TableDraft table, int bank) {
    int[] numbered =
        hadNonMembers || nonMembers.hasAny()
            ? table.inLedger(new Int2IntOpenHashMap(list.seats(), list.tally()), bank)
            : new int[0];
    IntStream byNonMembers =
        IntStream.range(0, numbered.length / 2)
            .filter(i -> changed[keyOf(numbered[2 * i]) & changed.length - 1])
            .map(i -> numbered[2 * i + 1]);
    IntStream byEdges =
        IntStream.range(0, list.seats().length)
            .filter(i -> isTouchedHere(list.seats()[i] - map.seats().first()))
            .map(i -> list.tally()[i]);
    int[] own = IntStream.concat(byEdges, byNonMembers).toArray();
    return Arrays.stream(Collectives.gather(map.team(), own)).sorted().distinct().toArray();
  }

  private boolean isTouchedHere(int held) {
    return held >= 0 && held < key.length && changed[key[held] & changed.length - 1];
  }

  /** For the next round. */
  byte[] checksums() {
    ByteBuffer bytes =
        ByteBuffer.allocate(Short.BYTES * sums.length + (nonMembers.hasAny() ? 1 : 0));
    bytes.asShortBuffer().put(sums);
    return bytes.array();
  }
}
