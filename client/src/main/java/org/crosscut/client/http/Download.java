package org.crosscut.client.http;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One try at saving a reply's body. The HTTP client reports a failed write as it does a broken
 * connection, so this keeps the disk's failure apart: no other node could do better.
 */
final class Download implements AutoCloseable {
  private final OutputStream out;
  private volatile @Nullable IOException diskFailure;
  private final AtomicLong bytes = new AtomicLong();

  Download(Path file) {
    try {
      out = Files.newOutputStream(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  BodySubscriber<byte[]> subscriber() {
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(chunk -> chunk.ifPresent(this::write)),
        _ -> new byte[0]);
  }

  /** How many have arrived. */
  long bytes() {
    return bytes.get();
  }

  private void write(byte[] chunk) {
    try {
      out.write(chunk);
      bytes.addAndGet(chunk.length);
    } catch (IOException e) {
      diskFailure = e;
      throw new UncheckedIOException(e);
    }
  }

  /**
   * @throws UncheckedIOException if the disk has failed
   */
  @Override
  public void close() {
    try (out) {
      IOException failure = diskFailure;
      if (failure != null) {
        throw failure;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
