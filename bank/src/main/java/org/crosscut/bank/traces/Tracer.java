package org.crosscut.bank.traces;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.RecentPayments;
import org.crosscut.net.gateway.Gateway;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.traces.Letter;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that moves a bank's traces on, while its voter leads: it looks, logs and then sends.
 */
final class Tracer {
  private static final Logger LOG = LoggerFactory.getLogger(Tracer.class);

  /** However many traces there are, they add few entries to those that batches wait behind. */
  private static final Duration LEAST_PAUSE = Duration.ofMillis(40);

  private static final long ARMED_PAUSE_MILLIS = 100;
  private static final long IDLE_PAUSE_MILLIS = 500;

  /** The book ages at least so often. */
  private static final long TICK_MILLIS = 600_000;

  /** Bytes that were sent wait so long for an entry to join. */
  private static final long BILL_MILLIS = 500;

  private final Voter<?, ?, ?> voter;
  private final Clerk clerk;
  private final TraceBook book;
  private final RecentPayments payments;
  private final Notices notices;
  private final Allowance allowance;
  private final int bank;
  private final Exchange.Inbox inbox = new Exchange.Inbox();
  private final Semaphore bell = new Semaphore(0);
  private @Nullable Turn turn;
  private volatile @Nullable String failure;

  Tracer(
      Clerk clerk, TraceBook book, RecentPayments payments, Notices notices, Allowance allowance) {
    this.clerk = clerk;
    voter = clerk.voter();
    this.book = book;
    this.payments = payments;
    this.notices = notices;
    this.allowance = allowance;
    bank = voter.node().config().siteNumber();
  }

  void start() {
    book.onChange(bell::release);
    voter.gateway().onPost(this::receive);
    voter.gateway().meter().beginWith(allowance::owedBytes);
    voter.node().troubles().watch("bug", () -> Optional.ofNullable(failure));
    voter.node().repeat("traces", LEAST_PAUSE, this::step);
  }

  private void receive(int site, byte[] body) {
    try {
      inbox.add(site, Letter.decode(body));
      bell.release();
    } catch (FormatException e) {
      LOG.warn("site {} sent a letter that cannot be read: {}", site, e.getMessage());
    }
  }

  private void step() {
    try {
      long pauseMillis = turn == null ? IDLE_PAUSE_MILLIS : turn.pauseMillis();
      if (bell.tryAcquire(pauseMillis, TimeUnit.MILLISECONDS)) bell.drainPermits();
      long term = voter.log().term();
      boolean leads = voter.log().isLeader() && voter.level().allows(Levels.FOURTH);
      if (turn != null && (!leads || turn.term != term)) endTurn();
      if (leads) {
        if (turn == null) turn = new Turn(term);
        turn.step();
      }
      failure = turn == null || turn.tracker == null ? null : turn.tracker.failure();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (Unavailable e) {
      LOG.info("traces wait: {}", e.getMessage());
      endTurn();
    } catch (RuntimeException e) {
      if (failure == null) LOG.error("traces failed, and will be tried again", e);
      failure = Tracker.describe(e);
      endTurn();
    }
  }

  private void endTurn() {
    if (turn != null && turn.tracker != null) turn.tracker.close();
    turn = null;
  }

  /** Lasts until this voter no longer leads, or cannot tell whether something was logged. */
  private final class Turn implements Exchange.Lines {
    final long term;
    final Exchange exchange = new Exchange(book, inbox, this);
    @Nullable Tracker tracker;

    /** When the book's age was 0, had it always run. It does not while the book is empty. */
    long originMillis = Node.monotonicMillis() - book.ageMillis();

    long tickedMillis = Node.monotonicMillis();
    Fact.@Nullable Spent unbilled;
    long unbilledMillis;

    Turn(long term) {
      this.term = term;
    }

    long pauseMillis() {
      if (tracker == null) return IDLE_PAUSE_MILLIS;
      return tracker.hasBacklog() ? 0 : tracker.isArmed() ? ARMED_PAUSE_MILLIS : IDLE_PAUSE_MILLIS;
    }

    void step() {
      boolean takesPart = voter.policies().followsTraces();
      List<Integer> others = voter.members().numbers().stream().filter(b -> b != bank).toList();
      List<Fact> facts = new ArrayList<>(exchange.listen(others, takesPart));
      if (takesPart) {
        if (tracker == null) tracker = new Tracker(bank, book, payments, notices);
        facts.addAll(tracker.look());
      }
      log(facts);
      long bytesLeft = allowance.bytesLeft() - (unbilled == null ? 0 : unbilled.bytes());
      exchange.speak(others, takesPart, bytesLeft, Node.monotonicMillis());
    }

    private void log(List<Fact> facts) {
      long nowMillis = Node.monotonicMillis();
      if (book.isEmpty()) {
        originMillis = nowMillis - book.ageMillis();
        tickedMillis = nowMillis;
      }
      boolean ticks = nowMillis - tickedMillis >= TICK_MILLIS;
      if (unbilled != null && (!facts.isEmpty() || nowMillis - unbilledMillis >= BILL_MILLIS)) {
        facts.add(unbilled);
        unbilled = null;
      }
      if (facts.isEmpty() && !ticks) return;
      clerk.log(nowMillis - originMillis, facts);
      // If another voter has logged it, this one may not have applied it yet.
      if (!voter.log().isLeader() || voter.log().term() != term) {
        throw new Unavailable("this voter no longer leads");
      }
      if (ticks) {
        tickedMillis = nowMillis;
        if (tracker != null) tracker.tidy();
      }
    }

    @Override
    public long line(int other) {
      return voter.gateway().line(other);
    }

    /** A bank with no traces only greets each new leader, which counts as a heartbeat. */
    @Override
    public void post(int other, Letter letter) {
      byte[] body = letter.encode();
      voter.gateway().post(other, body);
      if (book.isEmpty()) return;
      SiteState state = voter.state();
      long round = state.newestRoundOver();
      long bytes = (long) body.length + Gateway.POST_OVERHEAD_BYTES;
      long between = round < state.attempt().round() ? 0 : bytes;
      if (unbilled == null) {
        unbilledMillis = Node.monotonicMillis();
      } else if (unbilled.afterRound() == round) {
        bytes += unbilled.bytes();
        between += unbilled.between();
      }
      unbilled = new Fact.Spent(round, bytes, between);
    }
  }
}
