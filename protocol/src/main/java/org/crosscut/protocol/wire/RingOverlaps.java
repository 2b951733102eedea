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
 * in each group of an earlier round. It does not say which they are.
 *
 * <pre>
 * Overlaps = Envelope("ring-overlaps", 1, since:varint Symbols(count Cell{count}))
 * Cell     = gap earlierGroup accounts           the gap is from the last cell's group
 * </pre>
 *
 * @param since the round of the bank's last label table
 * @param cells by ascending group
 */
public record RingOverlaps(long since, List<Cell> cells) {
  public static final String TOPIC = "ring-overlaps";

  private static final int GAP = 0;
  private static final int EARLIER = 1;
  private static final int ACCOUNTS = 2;

  /** So many accounts are in the group, and were in the earlier one. */
  public record Cell(int group, int earlierGroup, int accounts) {}

  /** Counts accounts, each given as its group and then its earlier group. */
  public static RingOverlaps count(long since, int[] pairs) {
    Map<Long, Integer> counts = new TreeMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      counts.merge((long) pairs[i] << Integer.SIZE | pairs[i + 1], 1, Integer::sum);
    }
    List<Cell> cells = new ArrayList<>();
    counts.forEach((key, accounts) ->
        cells.add(new Cell((int) (key >>> Integer.SIZE), key.intValue(), accounts)));
    return new RingOverlaps(since, cells);
  }

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter();
    out.put(GAP, cells.size());
    int last = 0;
    for (Cell cell : cells) {
      out.put(GAP, cell.group - last);
      out.put(EARLIER, cell.earlierGroup);
      out.put(ACCOUNTS, cell.accounts);
      last = cell.group;
    }
    return Envelope.seal(TOPIC, 1, out.writeTo(new ByteWriter().writeVarLong(since)).toArray());
  }

  public static RingOverlaps decode(byte[] bytes) {
    ByteReader fields = Envelope.read(TOPIC, 1, bytes);
    long since = fields.readVarLong();
    SymbolReader in = new SymbolReader(fields);
    List<Cell> cells = new ArrayList<>();
    for (int left = in.getCount(GAP), group = 0; left > 0; left--) {
      group += in.get(GAP);
      cells.add(new Cell(group, in.get(EARLIER), in.get(ACCOUNTS)));
    }
    in.expectEnd();
    return new RingOverlaps(since, cells);
  }
}
