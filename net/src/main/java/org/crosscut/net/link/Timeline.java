package org.crosscut.net.link;

import java.util.Arrays;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * The bytes delivered on all links, as a running total over time. Version 1.
 *
 * <pre>
 * File = Envelope("link-timeline", count:varint Step{count})
 * Step = millis:varint bytes:varint      both since the step before
 * </pre>
 *
 * <p>A step's bytes are all dated at its start. A step that is still small takes in small
 * deliveries however late, so idle traffic needs few steps, and a count is off by at most {@link
 * #STEP_BYTES} or a millisecond's traffic at each end. When it is full, the older half is merged
 * where that loses least.
 */
final class Timeline {
  static final int STEP_BYTES = 512;
  static final int MAX_STEPS = 1 << 16;

  private static final String FORMAT = "link-timeline";
  private static final int VERSION = 1;

  private final long[] startMillis = new long[MAX_STEPS];
  private final long[] bytes = new long[MAX_STEPS];
  private int steps;

  synchronized void add(long nowMillis, long count) {
    int last = steps - 1;
    if (last >= 0 && (nowMillis <= startMillis[last] || bytes[last] + count <= STEP_BYTES)) {
      bytes[last] += count;
      return;
    }
    if (steps == MAX_STEPS) mergeOldSteps();
    startMillis[steps] = nowMillis;
    bytes[steps++] = count;
  }

  /** Both ends are included. */
  synchronized long between(long fromMillis, long toMillis) {
    long total = 0;
    for (int step = 0; step < steps; step++) {
      if (fromMillis <= startMillis[step] && startMillis[step] <= toMillis) total += bytes[step];
    }
    return total;
  }

  synchronized byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarInt(steps);
    for (int step = 0; step < steps; step++) {
      out.writeVarLong(startMillis[step] - (step == 0 ? 0 : startMillis[step - 1]));
      out.writeVarLong(bytes[step]);
    }
    return Envelope.seal(FORMAT, VERSION, out.toArray());
  }

  static Timeline decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, VERSION, sealed);
    Timeline timeline = new Timeline();
    timeline.steps = in.readVarInt();
    if (timeline.steps > MAX_STEPS) {
      throw new FormatException("expected at most " + MAX_STEPS + " steps: " + timeline.steps);
    }
    long millis = 0;
    for (int step = 0; step < timeline.steps; step++) {
      millis += in.readVarLong();
      timeline.startMillis[step] = millis;
      timeline.bytes[step] = in.readVarLong();
    }
    in.expectEnd();
    return timeline;
  }

  /** Merges the smaller half of the older half's pairs: heartbeats go first, and rounds last. */
  private void mergeOldSteps() {
    int pairs = MAX_STEPS / 4;
    long[] sizes = new long[pairs];
    Arrays.setAll(sizes, pair -> bytes[2 * pair] + bytes[2 * pair + 1]);
    long[] sorted = sizes.clone();
    Arrays.sort(sorted);
    int kept = 0;
    for (int step = 0; step < MAX_STEPS; step++) {
      if (step % 2 == 1 && step / 2 < pairs && sizes[step / 2] <= sorted[pairs / 2]) {
        bytes[kept - 1] += bytes[step];
      } else {
        startMillis[kept] = startMillis[step];
        bytes[kept++] = bytes[step];
      }
    }
    steps = kept;
  }
}
