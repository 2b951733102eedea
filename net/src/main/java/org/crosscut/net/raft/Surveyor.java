package org.crosscut.net.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.crosscut.net.raft.Message.Ask;
import org.crosscut.net.raft.Message.Told;
import org.crosscut.net.raft.Survey.Order;

/** Collects the other voters' {@link Report}s for a {@link Survey}. */
final class Surveyor {
  /** How many contact timeouts an overrule gives silent voters, which may be starting. */
  private static final int GRACE = 4;

  private final LogConfig config;
  private final Host host;
  private final Predicate<String> runs;
  private long begunNanos;
  private long unorderedNanos;

  /** A voter that is known to run is given time to sync what it reports. */
  Surveyor(LogConfig config, Host host, Predicate<String> runs) {
    this.runs = runs;
    this.config = config;
    this.host = host;
    begin();
  }

  /** Says that the voter has just stopped voting, or has been given another disk. */
  void begin() {
    begunNanos = host.nanos();
    unorderedNanos = begunNanos;
  }

  /** Asks every other voter once. */
  void survey(Report own, boolean overruled, Consumer<Survey> onDone) {
    long nowNanos = host.nanos();
    boolean settled = nowNanos - begunNanos > config.longestElection().toNanos();
    if (!overruled) unorderedNanos = nowNanos;
    boolean ripe = nowNanos - unorderedNanos > GRACE * config.contactTimeout().toNanos();
    Order order = !overruled ? Order.NONE : ripe ? Order.RIPE : Order.FRESH;
    Map<String, Report> reports = new HashMap<>(Map.of(config.self(), own));
    Map<String, Surety> sureties = new HashMap<>();
    Survey survey =
        new Survey(
            config.self(), config.voters(), reports, sureties, settled, order, host.random());
    Set<String> awaited = new HashSet<>(config.others());
    if (awaited.isEmpty()) onDone.accept(survey);
    for (String voter : config.others()) {
      host.call(
          voter,
          new Ask(),
          runs.test(voter) ? config.longestVote() : config.electionTimeout(),
          reply -> {
            if (reply instanceof Told(Report report, Surety surety)) {
              reports.put(voter, report);
              if (surety != null) sureties.put(voter, surety);
            }
            awaited.remove(voter);
            if (awaited.isEmpty()) onDone.accept(survey);
          });
    }
  }
}
