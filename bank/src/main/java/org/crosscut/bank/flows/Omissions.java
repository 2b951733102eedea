package org.crosscut.bank.flows;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What the flow around a watched account leaves out.
 *
 * @param links the account's, of which the largest are {@code shown}
 * @param overQuota those shown that were not followed, for want of quota
 * @param unanswered those that were not followed, since the other bank did not or could not answer
 * @param gaps what is missing further on
 */
record Omissions(int links, int shown, int overQuota, int unanswered, Set<Gap> gaps) {
  /** Empty if nothing is left out. */
  Optional<String> inWords() {
    List<String> sentences = new ArrayList<>();
    if (links > shown) {
      sentences.add(
          "Only the %d largest of its %d new payments are shown.".formatted(shown, links));
    }
    if (overQuota > 0) {
      sentences.add(
          "Not followed further, since the bank's quota for watched accounts is used up: %d of the %d payments shown."
              .formatted(overQuota, shown));
    }
    if (unanswered > 0) {
      sentences.add(
          "Not followed further, since the other bank has no such payment under that date, or could not be asked: %d of the %d payments shown."
              .formatted(unanswered, shown));
    }
    gaps.forEach(gap -> sentences.add(gap.sentence()));
    return sentences.stream().reduce((first, second) -> first + " " + second);
  }

  void write(ByteWriter out) {
    out.writeVarInt(links).writeVarInt(shown).writeVarInt(overQuota).writeVarInt(unanswered);
    out.writeByte(Gap.toBits(gaps));
  }

  static Omissions read(ByteReader in) {
    return new Omissions(
        in.readVarInt(),
        in.readVarInt(),
        in.readVarInt(),
        in.readVarInt(),
        Gap.ofBits(in.readByte()));
  }
}
