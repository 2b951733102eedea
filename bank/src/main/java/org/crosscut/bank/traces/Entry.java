package org.crosscut.bank.traces;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Json;

/**
 * An entry of a bank's log, from {@link Levels#FOURTH}.
 *
 * <pre>
 * Entry = 89:u8 Envelope("trace facts", 1, JSON of this record)
 * </pre>
 *
 * @param ageMillis the book's age by its leader's stopwatch, or 0 from a voter that keeps none. So
 *     no wrong date erases anything.
 * @param history changes whenever the log may have lost entries, and is empty until then
 */
record Entry(long ageMillis, String history, Instant at, List<Fact> facts) {
  static final byte KIND = 89;

  private static final String FORMAT = "trace facts";

  byte[] encode() {
    return Packed.join(new byte[] {KIND}, Envelope.seal(FORMAT, 1, Json.write(this)));
  }

  static Entry decode(byte[] bytes) {
    byte[] json = Envelope.open(FORMAT, 1, Arrays.copyOfRange(bytes, 1, bytes.length));
    return Json.readStored(json, Entry.class);
  }
}
