package org.crosscut.site.http;

import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Lets requests into Javalin one at a time, until one has reached a route. Javalin sets itself up
 * in its first request, with no lock, and a second one at that moment gets a 500.
 */
final class FirstRequest extends Handler.Wrapper {
  private final ReentrantLock alone = new ReentrantLock();
  private volatile boolean through;

  /** To be called on a request's own thread, before its route. */
  void pass() {
    if (!through) through = true;
    leave();
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) throws Exception {
    if (!through) alone.lockInterruptibly();
    try {
      return super.handle(request, response, done);
    } finally {
      leave();
    }
  }

  private void leave() {
    if (alone.isHeldByCurrentThread()) alone.unlock();
  }
}
