package org.crosscut.net.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.crosscut.net.raft.Message.Ask;
import org.crosscut.net.raft.Message.Told;
import org.crosscut.net.raft.Survey.Order;

/** Collects the other voters' {@link Report}s for a {@link Survey}. */
final class Surveyor {
  /** How many contact timeouts an overrule gives silent voters, which may be starting. */
  private static final int GRACE = 4;

  private static final int PULSES_BEFORE_FOUNDING = 3;

  private final LogConfig config;
  private final Host host;
  private final Predicate<String> runs;

  /** When each last called. They may be voters of which this one has never heard. */
  private final Map<String, Long> callers = new TreeMap<>();

  private long listeningNanos;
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
    listen();
  }

  /** Says that the voter can be called from now on. */
  void listen() {
    listeningNanos = host.nanos();
  }

  /**
   * Whether any voters that were added beside this one, unknown to it, have had time to call. An
   * empty disk allows for calls that are late or lost, since it would found a rival log.
   */
  boolean hasListened(Report own) {
    int pulses = own.last().equals(Position.NONE) ? PULSES_BEFORE_FOUNDING : 1;
    return host.nanos() - listeningNanos > pulses * config.electionTimeout().toNanos() / 2;
  }

  void noteCaller(String voter) {
    callers.put(voter, host.nanos());
  }

  /**
   * Asks every other voter once, and any that their answers name. {@code known} is a committed set.
   */
  void survey(Report own, VoterSet known, boolean overruled, Consumer<Survey> onDone) {
    long nowNanos = host.nanos();
    boolean settled = nowNanos - begunNanos > config.longestElection().toNanos();
    if (!overruled) unorderedNanos = nowNanos;
    boolean ripe = nowNanos - unorderedNanos > GRACE * config.contactTimeout().toNanos();
    Order order = !overruled ? Order.NONE : ripe ? Order.RIPE : Order.FRESH;
    Poll poll = new Poll(own, known, settled, order, onDone);
    callers.values().removeIf(nanos -> nowNanos - nanos > config.contactTimeout().toNanos());
    callers.keySet().removeAll(known.removed());
    callers.keySet().forEach(poll::ask);
    poll.goOn();
  }

  private final class Poll {
    private final Map<String, Report> reports = new HashMap<>();
    private final Map<String, Surety> sureties = new HashMap<>();
    private final Set<String> asked = new HashSet<>(Set.of(config.self()));
    private final boolean settled;
    private final Order order;
    private final Consumer<Survey> onDone;
    private VoterSet known;
    private int awaited;

    Poll(Report own, VoterSet known, boolean settled, Order order, Consumer<Survey> onDone) {
      this.known = known;
      this.settled = settled;
      this.order = order;
      this.onDone = onDone;
      reports.put(config.self(), own);
    }

    void ask(String voter) {
      if (!asked.add(voter)) return;
      awaited++;
      host.call(
          voter,
          new Ask(),
          runs.test(voter) ? config.longestVote() : config.electionTimeout(),
          reply -> {
            if (reply instanceof Told(Report report, Surety surety, VoterSet voters)) {
              reports.put(voter, report);
              known = known.orLater(voters);
              if (surety != null) sureties.put(voter, surety);
            }
            awaited--;
            goOn();
          });
    }

    void goOn() {
      Electorate electorate = Electorate.of(known, reports, callers.keySet());
      electorate.names().forEach(this::ask);
      if (awaited > 0) return;
      List<String> counted = electorate.current().counted();
      reports.keySet().removeIf(name -> !counted.contains(name) && !name.equals(config.self()));
      sureties.keySet().removeAll(electorate.committed().removed());
      onDone.accept(
          new Survey(config.self(), electorate, reports, sureties, settled, order, host.random()));
    }
  }
}
