package org.crosscut.net.link;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.crosscut.net.socket.RawSocket;
import org.slf4j.LoggerFactory;

/**
 * Moves one direction of one connection over a link.
 *
 * <p>A cut holds bytes, and even the news of a close, until the link heals. That is how TCP looks
 * from above when packets are dropped: silence, and then the stream goes on.
 */
final class Pump {
  /** How far ahead the link may be booked, so that a late wake-up does not leave it idle. */
  private static final long BOOK_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Most connections idle, so each waits with a small buffer. */
  private static final int FIRST_READ_BYTES = 1024;

  /** Bytes in flight. None at all means that the sender has closed. */
  private record Slice(byte[] bytes, long dueNanos) {}

  private final RawSocket source;
  private final RawSocket target;
  private final Link link;
  private final Timeline timeline;
  private final BlockingQueue<Slice> inFlight = new LinkedBlockingQueue<>();
  private final Semaphore window;

  Pump(RawSocket source, RawSocket target, Link link, Timeline timeline) {
    this.source = source;
    this.target = target;
    this.link = link;
    this.timeline = timeline;
    this.window = new Semaphore(link.windowBytes());
  }

  /** Runs until the sender's close has been delivered, or the receiver is gone. */
  void run() {
    Thread reader = Thread.ofVirtual().start(this::readAll);
    try {
      deliverAll();
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(Pump.class).debug("stopped delivering: {}", e.toString());
    } finally {
      reader.interrupt();
      source.close();
      target.close();
    }
  }

  private void readAll() {
    try {
      InputStream in = source.uncountedInput();
      byte[] first = new byte[FIRST_READ_BYTES];
      for (int count; (count = in.read(first)) > 0; ) {
        int more = count < first.length ? 0 : Math.min(in.available(), link.sliceBytes() - count);
        byte[] bytes = Arrays.copyOf(first, count + more);
        if (in.readNBytes(bytes, count, more) < more) return;
        window.acquire(bytes.length);
        long departure = link.depart(bytes.length, System.nanoTime());
        inFlight.add(new Slice(bytes, departure + link.delay().toNanos()));
        sleepUntil(departure - BOOK_AHEAD_NANOS);
      }
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(Pump.class).debug("stopped reading: {}", e.toString());
    } finally {
      inFlight.add(new Slice(new byte[0], System.nanoTime() + link.delay().toNanos()));
    }
  }

  private void deliverAll() throws IOException, InterruptedException {
    OutputStream out = target.uncountedOutput();
    while (true) {
      Slice slice = inFlight.take();
      sleepUntil(slice.dueNanos());
      link.awaitWhole(Long.MAX_VALUE);
      int length = slice.bytes().length;
      if (length == 0) return;
      // Counted first, so that whoever has received these bytes finds them in the count.
      link.deliveredBytes().addAndGet(length);
      timeline.add(System.currentTimeMillis(), length);
      out.write(slice.bytes());
      window.release(length);
    }
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
  }
}
