package org.crosscut.protocol.wire;

/**
 * From each bank that has a last clustering to the hub: whether it has been <em>quiet</em> since,
 * with the same settings and most accounts' payments as they were. Only then does it say which rows
 * were in which group.
 *
 * <pre>
 * Rings = Envelope("earlier-rings", 2, Symbols(isQuiet count (row group){count}))
 * </pre>
 *
 * @param members pairs of a row and its group on that round's {@link Watchlist}
 */
@SuppressWarnings("ArrayRecordComponent")
public record EarlierRings(boolean isQuiet, int[] members) {
  public static final String TOPIC = "earlier-rings";
  public static final EarlierRings UNTOLD = new EarlierRings(false, new int[0]);

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter();
    out.put(0, isQuiet ? 1 : 0);
    out.put(0, members.length / 2);
    for (int i = 0; i < members.length; i++) {
      out.put(1 + i % 2, members[i]);
    }
    return out.seal(TOPIC, 2);
  }

  public static EarlierRings decode(byte[] bytes) {
    SymbolReader in = SymbolReader.open(TOPIC, 2, bytes);
    boolean isQuiet = in.getBelow(0, 2) == 1;
    int[] members = new int[2 * in.getCount(0)];
    for (int i = 0; i < members.length; i++) {
      members[i] = in.get(1 + i % 2);
    }
    in.expectEnd();
    return new EarlierRings(isQuiet, members);
  }
}
