package org.crosscut.site.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads away the body of a refused request. Closing a socket with bytes unread resets it, and a
 * client that is still sending then sees a broken connection in place of the reason.
 */
final class UnreadBodies {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadBodies.class);
  private static final long MOST_BYTES = 256L << 20;

  /** The sender may have no token, so slow ones must not be able to hold all threads. */
  private final Semaphore readers = new Semaphore(16);

  void discard(Context request) {
    // A client that waits for leave to send has sent nothing.
    if (request.header("Expect") != null || !readers.tryAcquire()) {
      return;
    }
    try {
      long skipped = request.bodyInputStream().skip(MOST_BYTES);
      LOG.debug("passed over {} bytes of a refused request", skipped);
    } catch (IOException e) {
      LOG.debug("a refused client went away", e);
    } finally {
      readers.release();
    }
  }
}
