package org.crosscut.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.crosscut.base.Levels;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * A site with a real decider, and a model of the rest: a log that is durable but may lose, delay
 * and repeat what is proposed, and leaders that crash, or run on for a while after being deposed.
 */
abstract class SimulatedSite<S extends SiteState, E, R> {
  static final String ROW_COUNT = "row-count";

  final Simulation world;
  final Scheduler time;
  final int site;
  final List<Leader> leaders = new ArrayList<>();

  /** The files that are on a majority of its disks. Each is its own name. */
  final Set<String> stored = new HashSet<>();

  private Tally standby = new Tally(_ -> Traffic.NONE);
  private Silence silence = Silence.NONE;
  private long silenceAtMillis;
  S state;

  /** Outcomes that its disks have lost. */
  final Set<String> lost = new HashSet<>();

  int piecesSupplied;
  private int purges;

  SimulatedSite(Simulation world, int site, S empty) {
    this.world = world;
    this.time = world.time;
    this.site = site;
    this.state = empty;
  }

  abstract Leader newLeader();

  abstract void commit(E event);

  @Nullable Leader leader() {
    return leaders.stream().filter(leader -> !leader.deposed).findFirst().orElse(null);
  }

  void elect() {
    if (leader() == null) {
      Leader elected = newLeader();
      elected.tally.learn(standby.count(time.now()), time.now());
      elected.decider().inherit(silence.after(time.now() - silenceAtMillis), time.now());
      leaders.add(elected);
      world.invariants.elected(site, state.epoch(), elected.decider().admitsBanks(state));
    }
  }

  /** The leader is replaced. If it was only paused or cut off, it acts on for a while. */
  void loseLeader(int lingerMillis, int electionMillis) {
    Leader old = leader();
    if (old != null) {
      old.deposed = true;
      world.invariants.leaderLost(site);
      world.invariants.failed(site);
      time.after(lingerMillis, () -> leaders.remove(old));
      time.after(electionMillis, this::elect);
    }
  }

  /** Every node stops, and the site comes back on other disks, with this state. */
  void restore(S backup) {
    state = backup;
    restart(false);
  }

  /** Every node stops, and comes back on its own disk, which may have what was being proposed. */
  void restart(boolean keepsProposals) {
    if (!keepsProposals) purges++;
    leaders.clear();
    world.invariants.restored(site);
    standby = new Tally(_ -> Traffic.NONE);
    silence = Silence.NONE;
    elect();
  }

  /**
   * Its other voters hear the leader's count now and then, and the next leader has it from them.
   */
  void gossip() {
    Leader leader = leader();
    if (leader != null) {
      standby.learn(leader.tally.count(time.now()), time.now());
      silence = leader.decider().silence(time.now());
      silenceAtMillis = time.now();
    }
  }

  /** A gateway asks only the newest leader that it knows of. */
  void resend(int to, long round) {
    if (!leaders.isEmpty()) leaders.getLast().resend(to, round);
  }

  void tick() {
    List.copyOf(leaders).forEach(Leader::step);
  }

  /** What a read would be told. Without a leader, nodes mark what they serve as stale. */
  boolean stale() {
    Leader leader = leader();
    return leader == null || leader.decider().health(state, time.now()).stale();
  }

  Health health() {
    return Objects.requireNonNull(leader()).decider().health(state, time.now());
  }

  int level = Levels.OFFERED.newest();

  private record Passage(long atMillis, Traffic.Flow flow) {}

  private record Letter(AttemptId attempt, int to, String topic, String data) {}

  abstract class Leader implements Effects<E, R>, OutcomeFiles {
    final long tenure = ++world.tenures;
    private final List<Passage> passages = new ArrayList<>();
    private final Tally tally = new Tally(this::meter, tenure);
    private final Map<Long, Map<Integer, Letters<String>>> inboxes = new HashMap<>();
    private final Set<String> bodies = new HashSet<>();
    private final Map<Integer, Long> dataMillis = new HashMap<>();
    private final List<Letter> outbox = new ArrayList<>();
    private final List<Letter> queued = new ArrayList<>();
    private final Map<Integer, SimulatedSite<?, ?, ?>.Leader> routes = new HashMap<>();
    private final Map<String, Custody> outcomes = new HashMap<>();
    private long allowedBytes;
    private long takenBytes;
    private int since;

    /** Stands for all that makes one attempt's messages differ from another's, as a team's size. */
    int team;

    S seen = state;
    boolean deposed;
    AttemptId computing = AttemptId.NONE;
    Work<R> work = new Work.Idle<>();

    /** The banks of the round that it computes. */
    List<Integer> among = List.of();

    abstract Decider<S> decider();

    /** Goes on with the computation, given the data that has come for its attempt. */
    abstract void compute();

    private Letters<String> letters(long round, int from) {
      return inboxes
          .computeIfAbsent(round, _ -> new TreeMap<>())
          .computeIfAbsent(from, _ -> new Letters<>());
    }

    @Nullable String receive(int from, String topic) {
      String data = letters(computing.round(), from).take(topic);
      if (data != null) world.invariants.took(world.seat(site), computing, from, topic, data);
      return data;
    }

    /** What each other bank has sent on the topic, once all have. */
    Optional<List<String>> receiveFromBanks(String topic) {
      List<String> all = new ArrayList<>();
      int[] banks = among.stream().mapToInt(bank -> bank).filter(bank -> bank != site).toArray();
      for (int bank : banks) {
        Optional.ofNullable(receive(bank, topic)).ifPresent(all::add);
      }
      return all.size() == banks.length ? Optional.of(all) : Optional.empty();
    }

    /** The site that has this number in the round. */
    private int siteAt(int seat) {
      return seat < world.names.size() ? seat : world.siteOf(HubSite.of(seen.epoch()).site());
    }

    void send(int to, String topic, String data) {
      Letter letter = new Letter(computing, siteAt(to), topic, data);
      world.invariants.sent(world.seat(site), computing, to, topic, data);
      if (topic.equals(world.forgottenTopic)) return;
      outbox.add(letter);
      deliver(letter);
    }

    private void deliver(Letter letter) {
      queued.add(letter);
      carry(letter);
    }

    /** Like a gateway, tries until the message arrives, is void, or either end has gone. */
    private void carry(Letter letter) {
      time.after(
          time.between(100, 1200),
          () -> {
            SimulatedSite<?, ?, ?>.Leader receiver = world.site(letter.to).leader();
            if (!leaders.contains(this) || !isWanted(letter)) {
              queued.remove(letter);
            } else if (receiver == null
                || !world.linked(site, letter.to)
                || cost(letter) > Math.max(0, allowedBytes - takenBytes)) {
              carry(letter);
            } else {
              queued.remove(letter);
              arrive(letter, receiver);
            }
          });
    }

    private boolean isWanted(Letter letter) {
      SimulatedSite<?, ?, ?>.Leader receiver = world.site(letter.to).leader();
      return letter.attempt.round() == computing.round()
          && letter.attempt.number() >= since
          && (receiver == null || receiver.equals(routes.getOrDefault(letter.to, receiver)));
    }

    /** Only what passes between a bank and the hub is counted, and no body twice. */
    private long cost(Letter letter) {
      SimulatedSite<?, ?, ?>.Leader receiver = world.site(letter.to).leader();
      boolean counted =
          Math.max(site, letter.to) >= world.hub.site && !letter.topic.equals(ROW_COUNT);
      return counted && receiver != null && !receiver.bodies.contains(body(letter))
          ? Simulation.DATA_BYTES
          : 0;
    }

    private String body(Letter letter) {
      return letter.attempt.round() + letter.topic + site + letter.data;
    }

    private void arrive(Letter letter, SimulatedSite<?, ?, ?>.Leader receiver) {
      AttemptId attempt = letter.attempt;
      if (cost(letter) > 0) {
        takenBytes += Simulation.DATA_BYTES;
        charge(receiver, letter.to);
        world.invariants.delivered(attempt.round(), site, letter.to);
      }
      routes.put(letter.to, receiver);
      receiver.bodies.add(body(letter));
      receiver
          .letters(attempt.round(), world.seat(site))
          .file(attempt.number(), letter.topic, letter.data);
    }

    /** Sends the present attempt's messages again, to a new leader that asks for them. */
    void resend(int to, long round) {
      routes.remove(to);
      outbox.stream()
          .filter(letter ->
              letter.to == to && round == computing.round() && letter.attempt.equals(computing))
          .forEach(this::deliver);
    }

    boolean isAt(String stage) {
      return work.equals(new Work.Running<>(stage));
    }

    void step() {
      if (!deposed) {
        seen = state;
      }
      compute();
      tally.end(seen.newestRoundOver());
      decider().step(seen, time.now());
    }

    void loseWorker() {
      if (work instanceof Work.Running) {
        world.invariants.failed(site);
        work = new Work.Lost<>("a worker died");
      }
    }

    @Override
    public void propose(E event) {
      int log = purges;
      for (int copies = world.copies(); copies > 0; copies--) {
        time.after(
            world.delayMillis(10),
            () -> {
              if (log == purges) commit(event);
              tick();
            });
      }
    }

    @Override
    public void signal(int to, Signal message) {
      world.signal(site, world.siteOf(to), message);
    }

    @Override
    public void leaveNote(int to, Signal.Members letter) {
      signal(to, letter);
    }

    @Override
    public void start(RoundSpec spec, AttemptId attempt, int oldestGood, long accounts) {
      boolean first = computing.round() != attempt.round();
      if (first) {
        outbox.clear();
        routes.clear();
      }
      computing = attempt;
      among = spec.numbers();
      since = oldestGood;
      team = world.teamsVary && time.chance(0.4) ? time.between(0, 3) : team;
      work = new Work.Running<>("begun");
      world.invariants.computed(site, attempt);
      for (int other = 0; other <= world.names.size(); other++) {
        if (other == world.seat(site) || (other < world.names.size() && !among.contains(other)))
          continue;
        letters(attempt.round(), other).begin(since);
        if (first) world.site(siteAt(other)).resend(site, attempt.round());
      }
    }

    @Override
    public void supply(int to, Signal.Fetch asked, boolean urgent) {
      if (lost.contains(asked.outcome())) {
        signal(to, new Signal.Lacking(asked.outcome()));
        return;
      }
      byte[] file = asked.outcome().getBytes(UTF_8);
      byte[] bytes =
          Arrays.copyOfRange(
              file,
              asked.offset(),
              Math.min(file.length, asked.offset() + (world.founders > 4 ? 2000 : 20)));
      piecesSupplied++;
      signal(to, new Signal.Piece(asked, file.length, bytes));
    }

    @Override
    public void store(byte[] bytes) {
      String outcome = new String(bytes, UTF_8);
      if (outcomes.putIfAbsent(outcome, Custody.STORING) == null) {
        time.after(
            world.delayMillis(30),
            () -> {
              stored.add(outcome);
              outcomes.put(outcome, Custody.STORED);
              tick();
            });
      }
    }

    @Override
    public Custody custody(String outcome) {
      return outcomes.getOrDefault(
          outcome, computing.equals(AttemptId.NONE) ? Custody.ABSENT : Custody.AWAITED);
    }

    @Override
    public void forget() {}

    @Override
    public Basis basis(AttemptId attempt) {
      Map<Integer, Letters.Use> uses = new TreeMap<>();
      if (attempt.equals(computing)) {
        inboxes
            .getOrDefault(attempt.round(), Map.of())
            .forEach((from, l) ->
                uses.put(from < world.names.size() ? among.indexOf(from) : among.size(), l.use()));
      }
      return Basis.of(
          uses,
          work instanceof Work.Running
              && dataMillis.values().stream().allMatch(at -> time.now() - at > 10_000));
    }

    @Override
    public void stop() {
      computing = AttemptId.NONE;
      work = new Work.Idle<>();
    }

    @Override
    public Work<R> work(AttemptId attempt) {
      return attempt.equals(computing) ? work : new Work.Idle<>();
    }

    @Override
    public boolean isUnrivalled() {
      return !deposed;
    }

    @Override
    public long sharedVersion() {
      return seen.version();
    }

    @Override
    public int level() {
      return level;
    }

    @Override
    public Tally tally() {
      return tally;
    }

    @Override
    public long millisSinceData(int from) {
      Long last = dataMillis.get(world.siteOf(from));
      return last == null ? Long.MAX_VALUE : time.now() - last;
    }

    @Override
    public boolean isConnected(int other) {
      return world.site(other).leader() != null
          && (world.brokenUnnoticed || world.linked(site, other));
    }

    void receiveData(int from) {
      dataMillis.put(from, time.now());
    }

    @Override
    public long takenBytes() {
      return takenBytes;
    }

    @Override
    public void allow(long bytes) {
      allowedBytes = bytes;
    }

    @Override
    public long unsentBytes() {
      Map<String, Long> costs = new HashMap<>();
      queued.stream().filter(this::isWanted).forEach(l -> costs.put(l.to + body(l), cost(l)));
      return costs.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Counts a message to another leader, at both ends. */
    private void charge(SimulatedSite<?, ?, ?>.Leader receiver, int to) {
      int session = Math.toIntExact(tenure * receiver.tenure * 1000 + tenure + receiver.tenure);
      Passage passage =
          new Passage(
              time.now(),
              Traffic.Flow.at(
                  world.onLinks(site), world.onLinks(to), session, Simulation.DATA_BYTES, 0));
      passages.add(passage);
      receiver.passages.add(passage);
      receiver.receiveData(site);
    }

    private Traffic meter(long fromMillis) {
      Map<Integer, Traffic.Flow> sums = new TreeMap<>();
      for (int i = passages.size() - 1; i >= 0 && passages.get(i).atMillis >= fromMillis; i--) {
        Traffic.Flow flow = passages.get(i).flow;
        sums.merge(
            flow.session(),
            flow,
            (a, b) ->
                new Traffic.Flow(
                    a.session(), a.low(), a.high(), a.there() + b.there(), a.back() + b.back()));
      }
      return new Traffic(List.copyOf(sums.values()));
    }
  }
}
