package org.crosscut.ledger;

import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Batch} tells the {@link Provenance}. A batch that a release before 0.3 logged has
 * no bytes here, and its IBANs are spelled as they were sent.
 *
 * <pre>
 * Origin = currency:string currencyLine:varint part:string count:varint (bank:varint Payees){count}
 * </pre>
 *
 * @param currencyLine the first that names the currency, for a refusal
 * @param part written as its text, or as "" if there is none
 */
record Origin(
    String currency, long currencyLine, Load.@Nullable Part part, Map<Integer, Payees> payees) {
  private static final Origin UNKNOWN = new Origin("", 0, null, Map.of());

  static Origin of(Batch batch) {
    if (batch.origin().length == 0) {
      return UNKNOWN;
    }
    ByteReader in = new ByteReader(batch.origin());
    String currency = in.readString();
    long line = in.readVarLong();
    String part = in.readString();
    Map<Integer, Payees> payees = new TreeMap<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      payees.put(in.readVarInt(), Payees.read(in));
    }
    return new Origin(currency, line, part.isEmpty() ? null : Load.Part.parse(part), payees);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().writeString(currency).writeVarLong(currencyLine);
    out.writeString(part == null ? "" : part.toString()).writeVarInt(payees.size());
    payees.forEach((bank, sums) -> sums.write(out.writeVarInt(bank)));
    return out.toArray();
  }
}
