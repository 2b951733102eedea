package org.crosscut.site.node;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.security.SecureRandom;
import java.util.List;
import org.crosscut.net.gateway.AttemptCourier;
import org.crosscut.net.raft.Unavailable;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Custody;
import org.crosscut.protocol.control.Effects;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.control.Tally;
import org.crosscut.protocol.control.Work;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.wire.Parcels;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's unbroken spell as its site's leader: the effects that its decider asks for. */
public final class Tenure<S extends SiteState, E, R> implements Effects<E, R> {
  private static final Logger LOG = LoggerFactory.getLogger(Tenure.class);

  /** Signals wait behind a piece, and at 2 Mbps this much holds them up for about a second. */
  private static final int PIECE_BYTES = 192 << 10;

  private final Voter<S, E, R> voter;
  private final long term;
  private final long id = new SecureRandom().nextLong();
  private final Crew crew;
  private final Handover handover;
  private @Nullable Job<R> job;

  Tenure(Voter<S, E, R> voter, long term) {
    this.voter = voter;
    this.term = term;
    this.crew = new Crew(voter.node(), voter.log()::unrivalled, voter.tally(), voter::wake);
    this.handover = new Handover(voter.files(), voter::wake);
  }

  public long id() {
    return id;
  }

  /** The nodes of the newest attempt, by rank. */
  public List<String> team() {
    return crew.picked();
  }

  long term() {
    return term;
  }

  @Override
  public long sharedVersion() {
    return crew.sharedVersion(Node.monotonicMillis());
  }

  /** Gives up a computation whose team is no longer whole, and returns the nodes that are down. */
  List<String> rollCall() {
    List<String> down = crew.down();
    if (job != null) {
      job.leaveBehind(down);
    }
    return down;
  }

  void announce(Bulletin bulletin, long nowMillis) {
    crew.announce(bulletin, nowMillis);
  }

  @Override
  public void propose(E event) {
    voter
        .log()
        .appendControl(voter.role().entry(event))
        .exceptionally(e -> {
          LOG.info("{} is not yet logged: {}", event.getClass().getSimpleName(), e.toString());
          return new byte[0];
        });
  }

  @Override
  public void signal(int site, Signal message) {
    voter.gateway().signal(site, Json.write(message));
  }

  @Override
  public void start(RoundSpec spec, AttemptId attempt, long accounts) {
    if (job != null) {
      job.callOff("a newer attempt has begun");
    }
    AttemptCourier courier = voter.gateway().open(attempt.round(), attempt.number());
    if (voter.node().config().siteNumber() != spec.hub()) {
      handover.await(() -> new Parcels(courier).receive(spec.hub(), Outcome.TOPIC));
    }
    job = new Job<>(voter, attempt, courier);
    job.start(term, spec, crew, accounts);
  }

  @Override
  public void stop() {
    handover.forget();
    if (job != null) {
      job.callOff("the round is over");
      voter.gateway().release(job.attempt().round());
      job = null;
    }
  }

  /** Calls off the computation because this node no longer leads. */
  void end() {
    if (job != null) {
      job.callOff("this node no longer leads");
    }
  }

  @Override
  public Work<R> work(AttemptId attempt) {
    return job != null && job.attempt().equals(attempt) ? job.work() : new Work.Idle<>();
  }

  @Override
  public Custody custody(String outcome) {
    return handover.custody(outcome);
  }

  @Override
  public void store(byte[] outcome) {
    LOG.info("fetched an outcome that this bank had missed");
    handover.store(outcome);
  }

  @Override
  public void supply(int bank, Signal.Fetch asked) {
    Threads.POOL.execute(() -> {
      try (RandomAccessFile file =
          new RandomAccessFile(voter.files().get(asked.outcome()).toFile(), "r")) {
        byte[] bytes = new byte[Math.clamp(file.length() - asked.offset(), 0, PIECE_BYTES)];
        file.seek(asked.offset());
        file.readFully(bytes);
        signal(bank, new Signal.Piece(asked, Math.toIntExact(file.length()), bytes));
      } catch (IOException | Unavailable e) {
        LOG.warn("cannot send the outcome to site {}: {}", bank, e.getMessage());
      }
    });
  }

  @Override
  public Tally tally() {
    return voter.tally();
  }

  @Override
  public long millisSinceData(int site) {
    return voter.gateway().millisSinceData(site);
  }

  @Override
  public long unsentBytes() {
    return voter.gateway().unsentBytes();
  }
}
