package org.crosscut.protocol.wire;

import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * When an upload's edges may cross the link. They wait for the hub's word only if they are large
 * enough to endanger the round's bound on traffic, which the hub alone knows.
 *
 * <p>{@code bytes} are always those of a whole upload, and {@code rows} are its bank's.
 */
public final class UploadFlow {
  private static final String TOPIC = "go-ahead";

  /** A sample that fails its measurement, its repair, and that again in a later attempt. */
  private static final int SENDINGS_AFFORDED = 3;

  private UploadFlow() {}

  /** Whether the bound has room to waste a sample that has yet to be measured. */
  public static boolean mayGoUnmeasured(RoundSpec spec, int rows, long bytes) {
    return SENDINGS_AFFORDED * bytes <= shareOfBound(spec, rows);
  }

  /** At a bank whose index has left. Returns once its parts may go. */
  public static void awaitLeave(RoundSpec spec, Courier courier, int rows, long bytes) {
    if (waits(spec, rows, bytes)) {
      courier.receive(spec.hub(), TOPIC);
    }
  }

  /** At the hub, once it has judged all indexes. */
  public static void admit(RoundSpec spec, Courier courier, Upload upload) {
    if (waits(spec, upload.header().vertices(), upload.bytes())) {
      courier.send(upload.stamp().bank(), TOPIC, new byte[0]);
    }
  }

  private static boolean waits(RoundSpec spec, int rows, long bytes) {
    return bytes > shareOfBound(spec, rows) + RoundSpec.OVERHEAD_BYTES_A_BANK / 2;
  }

  /** Uploads within their own vertices' share of the bound cannot pass it together. */
  private static long shareOfBound(RoundSpec spec, int rows) {
    return spec.boundBytes(rows) - spec.boundBytes(0);
  }
}
