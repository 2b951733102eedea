package org.crosscut.bank.align;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.ledger.Names;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * Accounts' ids on their way to their own bank. They are sorted, which lets neighbours share a
 * prefix and hides the order in which the sender first paid them.
 *
 * <pre>
 * NameList = Envelope("names", 1, Symbols(count Name{count}))
 * Name     = length shared (high low){length - shared}
 * </pre>
 *
 * <p>{@code shared} bytes are those of the name before. Each other byte goes as two halves, in
 * contexts of its position, because a bank's ids mostly follow one pattern.
 */
final class NameList {
  private static final String FORMAT = "names";
  private static final int COUNT = 0;
  private static final int LENGTH = 1;
  private static final int SHARED = 2;
  private static final int FIRST_POSITION = 3;
  private static final int POSITIONS = 40;
  private static final int MAX_NAME_BYTES = 1 << 10;

  private NameList() {}

  static byte[] encode(Names list) {
    byte[][] names = IntStream.range(0, list.size()).mapToObj(list::get).toArray(byte[][]::new);
    Arrays.sort(names, Arrays::compareUnsigned);
    SymbolWriter out = new SymbolWriter();
    out.put(COUNT, names.length);
    byte[] previous = {};
    for (byte[] name : names) {
      int shared = Math.max(0, Arrays.mismatch(previous, name));
      out.put(LENGTH, name.length);
      out.put(SHARED, shared);
      for (int at = shared; at < name.length; at++) {
        out.put(context(at), name[at] >> 4 & 0xf);
        out.put(context(at) + 1, name[at] & 0xf);
      }
      previous = name;
    }
    return out.seal(FORMAT, 1);
  }

  static List<byte[]> decode(byte[] sealed) {
    SymbolReader in = SymbolReader.open(FORMAT, 1, sealed);
    List<byte[]> names = new ArrayList<>();
    byte[] name = {};
    for (int left = in.getCount(COUNT); left > 0; left--) {
      int length = in.getBelow(LENGTH, MAX_NAME_BYTES);
      int shared = in.getBelow(SHARED, Math.min(length, name.length) + 1L);
      name = Arrays.copyOf(name, length);
      for (int at = shared; at < length; at++) {
        name[at] = (byte) (in.get(context(at)) << 4 | in.get(context(at) + 1));
      }
      names.add(name);
    }
    in.expectEnd();
    return names;
  }

  private static int context(int position) {
    return FIRST_POSITION + 2 * Math.min(position, POSITIONS);
  }
}
