package org.crosscut.site.http;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the replies that are too large to hold. Each keeps a thread for as long as its client
 * takes, so only a few run at once. Each is framed, so that a client can tell a part from the
 * whole.
 */
final class Downloads {
  /** With the posts that {@link Bodies} allows, this leaves threads for reads and the status. */
  static final int MOST_AT_ONCE = 32;

  private static final Logger LOG = LoggerFactory.getLogger(Downloads.class);

  private final Semaphore turns = new Semaphore(MOST_AT_ONCE);
  private final Path spoolFolder;

  Downloads(Path spoolFolder) {
    this.spoolFolder = spoolFolder;
  }

  /** Takes a turn, which {@link #leave} must give back. */
  void enter() {
    if (!turns.tryAcquire()) {
      throw new ApiError(503, "too many downloads are in progress; ask again shortly");
    }
  }

  void leave() {
    turns.release();
  }

  void send(Call.Download download, Context request) {
    try {
      if (request.method().equals(HandlerType.HEAD)) {
        // Otherwise the server would state a length of 0.
        request.res().flushBuffer();
      } else if (request.protocol().equals("HTTP/1.0")) {
        sendWithLength(download, request);
      } else {
        // Unasked, the server would end a reply to "Connection: close" by closing, as a crash does.
        download.writeTo(request.header("Transfer-Encoding", "chunked").outputStream());
      }
    } catch (IOException | RuntimeException | Error e) {
      if (e instanceof ApiError refusal && !request.res().isCommitted()) throw refusal;
      LOG.warn("{} broke off: {}", Call.of(request).route.path(), e.toString());
      Jetty.disconnect(request.status(Problem.UNEXPECTED), e);
    }
  }

  /** HTTP/1.0, which many proxies speak, has no chunks. */
  private void sendWithLength(Call.Download download, Context request) throws IOException {
    try (DownloadSpool spool =
        new DownloadSpool(spoolFolder, spoolFolder.toFile()::getUsableSpace)) {
      request.res().setContentLengthLong(spool.fill(download));
      spool.sendTo(request.outputStream());
    }
  }
}
