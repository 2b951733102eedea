package org.crosscut.site.http;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.crosscut.base.Room.Claim;
import org.crosscut.base.Unavailable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps replies within the {@link Room}. A clustering has every bank's islands, so it may be too
 * large for a small bank's heap. Reads that do not fit together take turns, and all make way for a
 * round.
 */
final class Reads {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /** For a download that must make way to end by itself, which it cannot if its client is slow. */
  private static final Duration GRACE = Duration.ofMillis(500);

  /** A handler makes many small things that the room does not see, so few are at work at once. */
  private static final int AT_ONCE =
      Math.clamp(Runtime.getRuntime().maxMemory() / (48 << 20), 2, 128);

  private final Semaphore readers = new Semaphore(AT_ONCE, true);

  /** These wait for the log, which must hold up no reader. */
  private final Semaphore deciders = new Semaphore(AT_ONCE / 2, true);

  private final Downloads downloads;
  private final Semaphore turn = new Semaphore(1, true);

  Reads(Downloads downloads) {
    this.downloads = downloads;
  }

  Read begin(Context request) {
    return new Read(request);
  }

  private static ApiError refusal(NoRoom cause) {
    return new ApiError(503, "not enough memory for this reply now: " + cause.getMessage());
  }

  /** One request's. What its handler has found stays in the room until the download has ended. */
  final class Read implements AutoCloseable {
    private final Context request;
    private Room.@Nullable Tenant tenant;
    private boolean sending;
    private @Nullable Semaphore seat;

    private Read(Context request) {
      this.request = request;
      Call.of(request).read = this;
    }

    /** It must be harmless to run the handler twice. */
    void handle(Handler handler) throws Exception {
      try {
        attempt(Claim.TRIAL, handler);
      } catch (NoRoom e) {
        close();
        // One that waits keeps a thread, as a download does.
        downloads.enter();
        try {
          inTurn(handler, e);
        } finally {
          downloads.leave();
        }
      }
    }

    private void inTurn(Handler handler, NoRoom first) throws Exception {
      if (!turn.tryAcquire(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)) throw refusal(first);
      try {
        attempt(Claim.READ, handler);
      } catch (NoRoom e) {
        throw refusal(e);
      } finally {
        turn.release();
      }
    }

    private void attempt(Claim claim, Handler handler) throws Exception {
      Room.Tenant stay = enter(claim);
      Route route = Call.of(request).route;
      try {
        if (route.roles().equals(Api.ANALYSIS)) sit(route.changes() ? deciders : readers);
        stay.run(() -> {
          handler.handle(request);
          return true;
        });
      } finally {
        rise();
      }
      stay.raise(Claim.READ);
    }

    private void sit(Semaphore seats) {
      try {
        if (!seats.tryAcquire(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
          throw new ApiError(
              503, "too many calls are in progress for this node's heap; ask again shortly");
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Unavailable("this node is stopping", e);
      }
      seat = seats;
    }

    private void rise() {
      if (seat != null) seat.release();
      seat = null;
    }

    /** Lets another reader work while this one, which holds little so far, waits. */
    boolean idle(BooleanSupplier waiting) {
      if (!readers.equals(seat)) return waiting.getAsBoolean();
      rise();
      boolean result = waiting.getAsBoolean();
      sit(readers);
      return result;
    }

    private Room.Tenant enter(Claim claim) {
      tenant = Room.enter(claim, this::cutOff);
      return tenant;
    }

    void send(Call.Download download) {
      Room.Tenant stay = tenant == null ? enter(Claim.READ) : tenant;
      setSending(true);
      try {
        downloads.send(
            out -> {
              try {
                stay.run(() -> {
                  download.writeTo(out);
                  return true;
                });
              } catch (NoRoom e) {
                throw refusal(e);
              }
            },
            request);
      } finally {
        setSending(false);
      }
    }

    private synchronized void setSending(boolean now) {
      sending = now;
    }

    /** Lasts as long as the stay, whose download may not have begun. */
    private void cutOff(Room.Tenant evicted, NoRoom cause) {
      while (!evicted.leavesWithin(GRACE)) {
        synchronized (this) {
          // Once the reply is over, its connection may be another request's.
          if (sending) Jetty.disconnect(request, cause);
        }
      }
    }

    @Override
    public void close() {
      Call.of(request).download = null;
      if (tenant != null) tenant.close();
      tenant = null;
    }
  }
}
