package org.crosscut.protocol.outcome;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * How the banks of an outcome's leads differ from those that they had when they were last listed.
 *
 * <pre>
 * Changes = count (count codePoint{count}){count} (count place{count}){candidates}
 * </pre>
 *
 * @param departed the banks that have left the consortium. A {@link Listing} counts them after the
 *     round's own banks.
 * @param turned by candidate, the places of the round's banks that it has entered or left
 */
public record BankChanges(List<String> departed, List<List<Integer>> turned) {
  private static final int NAME = Flow.LAST_CONTEXT + 1;
  private static final int TURNED = NAME + 2;

  void write(SymbolWriter out) {
    out.put(NAME, departed.size());
    departed.forEach(name -> write(name.codePoints().boxed().toList(), NAME, out));
    turned.forEach(places -> write(places, TURNED, out));
  }

  private static void write(List<Integer> numbers, int context, SymbolWriter out) {
    out.put(context, numbers.size());
    numbers.forEach(number -> out.put(context + 1, number));
  }

  static BankChanges read(SymbolReader in, int candidates) {
    List<String> departed =
        Stream.generate(() -> numbers(in, NAME).toArray())
            .limit(in.getCount(NAME))
            .map(name -> new String(name, 0, name.length))
            .toList();
    return new BankChanges(
        departed,
        Stream.generate(() -> numbers(in, TURNED).boxed().toList()).limit(candidates).toList());
  }

  private static IntStream numbers(SymbolReader in, int context) {
    return IntStream.generate(() -> in.get(context + 1)).limit(in.getCount(context));
  }
}
