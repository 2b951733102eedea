package org.crosscut.bank.align;

import java.util.Arrays;

/**
 * Describes one slice of a bank's ghosts to their bank, in as much detail as that asks for.
 *
 * @param sent this bank's greeting to that one
 */
record PayerSide(Slice ghosts, Greeting sent) {
  Tally offer() {
    return Tally.of(Arrays.stream(ghosts.names().hashes(new KeyedHash(sent.pairKey()))));
  }

  byte[] answer(Request request) {
    long[] tokens = Tokens.of(ghosts);
    return switch (request) {
      case Request.ForSketch shape -> Sketch.of(tokens, shape).encode(shape);
      case Request.ForNames(int[] prefixes) ->
          NameList.encode(
              ghosts.names().select(Tokens.withPrefixIn(tokens, prefixes, Request.PREFIX_BITS)));
      case Request.ForList(int bits) -> list(TokenList.encode(tokens, bits));
      case Request.ForAllNames _ -> NameList.encode(ghosts.names());
      case Request.Done _ ->
          throw new IllegalArgumentException("a peer that is done gets no reply");
    };
  }

  /** Many short ids cost less than their tokens, and save the trip for those that are unknown. */
  private byte[] list(byte[] tokens) {
    if (tokens.length < Remedies.TOKEN_BONUS_BYTES) return tokens;
    byte[] names = NameList.encode(ghosts.names());
    return names.length < tokens.length * 3L / 2 ? names : tokens;
  }
}
