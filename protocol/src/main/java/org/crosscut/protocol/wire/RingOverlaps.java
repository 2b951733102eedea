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
 * Overlaps = Envelope("ring-overlaps", 3, since:varint forgotten:ints Symbols(Cells Cells))
 * Cells    = count (gap other accounts){count}         the gap is from the last cell's group
 * </pre>
 *
 * @param since the round of the bank's last outcome
 * @param forgotten the known rings whose members the bank has lost
 * @param cells with known rings, by ascending group
 * @param clusters with clusters and islands, likewise
 */
@SuppressWarnings("ArrayRecordComponent")
public record RingOverlaps(long since, int[] forgotten, List<Cell> cells, List<Cell> clusters) {
  public static final String TOPIC = "ring-overlaps";

  private static final int GAP = 0;
  private static final int OTHER = 1;
  private static final int ACCOUNTS = 2;

  /** So many accounts are in the group, and in the other set. */
  public record Cell(int group, int other, int accounts) {}

  /** Counts accounts, each given as its group and then a known ring, or its cluster. */
  public static RingOverlaps count(
      long since, int[] forgotten, int[] withEarlier, int[] withClusters) {
    return new RingOverlaps(since, forgotten, count(withEarlier), count(withClusters));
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
    return Envelope.seal(
        TOPIC, 3, out.writeTo(new ByteWriter().writeVarLong(since).writeInts(forgotten)).toArray());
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
    ByteReader fields = Envelope.read(TOPIC, 3, bytes);
    long since = fields.readVarLong();
    int[] forgotten = fields.readInts();
    SymbolReader in = new SymbolReader(fields);
    RingOverlaps overlaps = new RingOverlaps(since, forgotten, read(in), read(in));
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
