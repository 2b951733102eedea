package org.crosscut.bank.align;

import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.ledger.Names;

/** Describes one slice of a bank's ghosts to their bank, in as much detail as that asks for. */
record PayerSide(int peer, Roll ghosts, Slice slice) {

  Tally offer() {
    Tally tally = Tally.forList(ghosts.size());
    for (int place = slice.first(ghosts), end = slice.end(ghosts); place < end; place++) {
      tally.add(ghosts.hash()[place], ghosts.check()[place]);
    }
    return tally;
  }

  /** The ids of those whose names the answer needs. */
  IntStream named(Request request) {
    IntStream places =
        switch (request) {
          case Request.ForNames(int[] prefixes) ->
              Arrays.stream(slice.withPrefixes(ghosts, prefixes, Request.PREFIX_BITS));
          case Request.ForList(int bits) when mayComeByName(TokenList.encode(tokens(), bits)) ->
              all();
          case Request.ForAllNames _ -> all();
          default -> IntStream.empty();
        };
    return places.map(place -> ghosts.id()[place]);
  }

  byte[] answer(Request request, Supplier<Names> named) {
    return switch (request) {
      case Request.ForSketch shape -> Sketch.of(tokens(), shape).encode(shape);
      case Request.ForNames _, Request.ForAllNames _ -> NameList.encode(named.get());
      case Request.ForList(int bits) -> list(TokenList.encode(tokens(), bits), named);
      case Request.Done _ ->
          throw new IllegalArgumentException("a peer that is done gets no reply");
    };
  }

  /** Many short ids cost less than their tokens, and save the trip for those that are unknown. */
  private static byte[] list(byte[] tokens, Supplier<Names> named) {
    if (!mayComeByName(tokens)) return tokens;
    byte[] names = NameList.encode(named.get());
    return names.length < tokens.length * 3L / 2 ? names : tokens;
  }

  private static boolean mayComeByName(byte[] tokens) {
    return tokens.length >= Remedies.TOKEN_BONUS_BYTES;
  }

  private IntStream all() {
    return IntStream.range(slice.first(ghosts), slice.end(ghosts));
  }

  private long[] tokens() {
    return all().mapToLong(place -> slice.token(ghosts.hash()[place])).toArray();
  }
}
