package org.crosscut.protocol.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * From a bank to the hub: how many of its members of each group on tonight's {@link Watchlist} were
 * in each ring that the last outcome knows, and how many are in each cluster. It does not say which
 * they are.
 *
 * <pre>
 * Overlaps = Envelope("ring-overlaps", 4, since:varint forgotten:ints Symbols(Cells Cells Names))
 * Cells    = count (gap other accounts){count}         the gap is from the last cell's group
 * Names    = count (gap age age firstRank revision){count}    since - firstRound, in base 2^31 - 1
 * </pre>
 *
 * <p>Without names it has version 3, which lacks that field.
 *
 * @param since the round of the bank's last outcome
 * @param forgotten the known rings whose members the bank has lost
 * @param cells with known rings, by ascending group
 * @param clusters with clusters and islands, likewise
 * @param names of the rings whose members the bank has, by ascending place, if its last outcome may
 *     not be the hub's. None below {@link org.crosscut.base.Levels#GUARDS}.
 */
@SuppressWarnings("ArrayRecordComponent")
public record RingOverlaps(
    long since, int[] forgotten, List<Cell> cells, List<Cell> clusters, List<Name> names) {
  public static final String TOPIC = "ring-overlaps";

  private static final int GAP = 0;
  private static final int OTHER = 1;
  private static final int ACCOUNTS = 2;
  private static final int PLACE = 3;
  private static final int AGE = 4;
  private static final int RANK = 5;
  private static final int REVISION = 6;

  private static final int VERSION_WITHOUT_NAMES = 3;
  private static final int VERSION = 4;

  /** So many accounts are in the group, and in the other set. */
  public record Cell(int group, int other, int accounts) {}

  /** The ring at a place in the bank's last outcome: its id, and the revision of its members. */
  public record Name(int place, long firstRound, int firstRank, int revision) {}

  public RingOverlaps(long since, int[] forgotten, List<Cell> cells, List<Cell> clusters) {
    this(since, forgotten, cells, clusters, List.of());
  }

  /** Counts accounts, each given as its group and then a known ring, or its cluster. */
  public static RingOverlaps count(
      long since, int[] forgotten, int[] withEarlier, int[] withClusters, List<Name> names) {
    return new RingOverlaps(since, forgotten, count(withEarlier), count(withClusters), names);
  }

  private static List<Cell> count(int[] pairs) {
    Map<Long, Integer> counts = new TreeMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      counts.merge((long) pairs[i] << Integer.SIZE | pairs[i + 1], 1, Integer::sum);
    }
    List<Cell> cells = new ArrayList<>();
    counts.forEach((key, accounts) ->
        cells.add(new Cell((int) (key >>> Integer.SIZE), key.intValue(), accounts)));
    return cells;
  }

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter();
    write(cells, out);
    write(clusters, out);
    if (!names.isEmpty()) writeNames(out);
    return Envelope.seal(
        TOPIC,
        names.isEmpty() ? VERSION_WITHOUT_NAMES : VERSION,
        out.writeTo(new ByteWriter().writeVarLong(since).writeInts(forgotten)).toArray());
  }

  private void writeNames(SymbolWriter out) {
    out.put(PLACE, names.size());
    int last = 0;
    for (Name name : names) {
      out.put(PLACE, name.place - last);
      long age = since - name.firstRound;
      out.put(AGE, Math.toIntExact(age / Integer.MAX_VALUE));
      out.put(AGE, (int) (age % Integer.MAX_VALUE));
      out.put(RANK, name.firstRank);
      out.put(REVISION, name.revision);
      last = name.place;
    }
  }

  private static List<Name> readNames(long since, SymbolReader in) {
    List<Name> names = new ArrayList<>();
    for (int left = in.getCount(PLACE), place = 0; left > 0; left--) {
      place += in.get(PLACE);
      long age = (long) in.get(AGE) * Integer.MAX_VALUE + in.get(AGE);
      names.add(new Name(place, since - age, in.get(RANK), in.get(REVISION)));
    }
    return names;
  }

  private static void write(List<Cell> cells, SymbolWriter out) {
    out.put(GAP, cells.size());
    int last = 0;
    for (Cell cell : cells) {
      out.put(GAP, cell.group - last);
      out.put(OTHER, cell.other);
      out.put(ACCOUNTS, cell.accounts);
      last = cell.group;
    }
  }

  public static RingOverlaps decode(byte[] bytes) {
    int version = Envelope.version(TOPIC, VERSION_WITHOUT_NAMES, VERSION, bytes);
    ByteReader fields = Envelope.read(TOPIC, version, bytes);
    long since = fields.readVarLong();
    int[] forgotten = fields.readInts();
    SymbolReader in = new SymbolReader(fields);
    RingOverlaps overlaps =
        new RingOverlaps(
            since,
            forgotten,
            read(in),
            read(in),
            version == VERSION ? readNames(since, in) : List.of());
    in.expectEnd();
    return overlaps;
  }

  private static List<Cell> read(SymbolReader in) {
    List<Cell> cells = new ArrayList<>();
    for (int left = in.getCount(GAP), group = 0; left > 0; left--) {
      group += in.get(GAP);
      cells.add(new Cell(group, in.get(OTHER), in.get(ACCOUNTS)));
    }
    return cells;
  }
}
