package org.crosscut.protocol.wire;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;

/**
 * How an upload's parts cross the link: no faster than the hub passes them on, so that its gateway
 * needs no more memory for a large graph than for a small one.
 *
 * <p>Both ends cut the parts into <em>windows</em> by the lengths in the index. Three may be on
 * their way, and each later one waits for the hub's word. So does the first, if the upload is large
 * enough to endanger the round's bound on traffic, which the hub alone knows.
 *
 * <pre>
 * Word = declined:u8?       empty to go ahead; topic "go-ahead/" and the window's number
 * </pre>
 */
public final class UploadFlow {
  /** Keeps 200 Mbit/s busy for over two round trips of 250 ms. */
  static final int WINDOW_BYTES = 16 << 20;

  private static final int WINDOWS_AHEAD = 3;

  /** A sample that fails its measurement, its repair, and that again in a later attempt. */
  private static final int SENDINGS_AFFORDED = 3;

  private static final byte[] GO_AHEAD = {};
  private static final byte[] DECLINED = {1};

  private final RoundSpec spec;
  private final Courier courier;
  private final Upload upload;
  private final int bank;

  /** Each window's first part, and then the number of parts. */
  private final int[] firstPart;

  public UploadFlow(RoundSpec spec, Courier courier, Upload upload) {
    this.spec = spec;
    this.courier = courier;
    this.upload = upload;
    this.bank = upload.stamp().bank();
    int[] ends = new int[upload.parts() + 1];
    int windows = 0;
    long bytes = 0;
    for (int number = 0; number < upload.parts(); number++) {
      bytes += upload.bytes(number);
      if (bytes >= WINDOW_BYTES || number + 1 == upload.parts()) {
        ends[++windows] = number + 1;
        bytes = 0;
      }
    }
    this.firstPart = Arrays.copyOf(ends, windows + 1);
  }

  /** At the bank, sends the parts that wait for no word, if the bound has room to waste them. */
  int sendAhead(List<byte[]> parts) {
    int ahead =
        SENDINGS_AFFORDED * upload.bytes() > shareOfBound()
            ? 0
            : firstPart[Math.min(WINDOWS_AHEAD, windows())];
    IntStream.range(0, ahead).forEach(part -> send(part, parts));
    return ahead;
  }

  /** At the bank. Returns once the last part is queued, or the hub has declined the rest. */
  void send(List<byte[]> parts, int first) {
    for (int window = 0; window < windows(); window++) {
      if (waits(window) && courier.receive(spec.hub(), topic(window)).length > 0) {
        return;
      }
      parts(window).filter(part -> part >= first).forEach(part -> send(part, parts));
    }
  }

  private void send(int part, List<byte[]> parts) {
    courier.send(spec.hub(), upload.partTopic(part), parts.get(part));
  }

  /** At the hub, once it has judged all indexes. */
  public void admit() {
    answer(0, GO_AHEAD);
  }

  /** At the hub, gives {@code sink} each part with its number, in order. */
  public void receive(ObjIntConsumer<byte[]> sink) {
    for (int window = 0; window < windows(); window++) {
      parts(window)
          .forEach(part -> sink.accept(courier.receive(bank, upload.partTopic(part)), part));
      answer(window + WINDOWS_AHEAD, GO_AHEAD);
    }
  }

  /** At a hub that has merged this upload before, in place of {@link #receive}. */
  public void decline() {
    answer(WINDOWS_AHEAD, DECLINED);
  }

  private void answer(int window, byte[] word) {
    if (window < windows() && waits(window)) {
      courier.send(bank, topic(window), word);
    }
  }

  private boolean waits(int window) {
    return window == 0
        ? upload.bytes() > shareOfBound() + RoundSpec.OVERHEAD_BYTES_A_BANK / 2
        : window >= WINDOWS_AHEAD;
  }

  /** Uploads within their own vertices' share of the bound cannot pass it together. */
  private long shareOfBound() {
    return spec.boundBytes(upload.header().vertices()) - spec.boundBytes(0);
  }

  private int windows() {
    return firstPart.length - 1;
  }

  private IntStream parts(int window) {
    return IntStream.range(firstPart[window], firstPart[window + 1]);
  }

  private static String topic(int window) {
    return "go-ahead/" + window;
  }
}
