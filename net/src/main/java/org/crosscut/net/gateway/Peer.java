package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.crosscut.net.gateway.Packet.State;
import org.crosscut.net.socket.Connection;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Timing;
import org.jspecify.annotations.Nullable;

/**
 * One other site: its voters' sessions, and which of them speaks for it.
 *
 * <p>The leader is the voter that claims to be active in the highest term yet seen. Whatever comes
 * from a lower term is dropped, so an old leader that wakes from a pause is not heard.
 *
 * <p>Time is counted in ticks rather than read from a clock, so that after a pause of its own this
 * node does not take everyone else for dead.
 */
final class Peer {
  static final int TICK_MILLIS = 250;

  /** Both count from when a signal was due. */
  private static final int PROBE_AFTER_TICKS = 1_500 / TICK_MILLIS;

  private static final int CLOSE_AFTER_TICKS = 4_000 / TICK_MILLIS;

  /**
   * Data that comes alone for this long is from a paused node's kernel, or keeps a live one's
   * signals from passing. Closing the session ends it either way, and a live node has the rest of
   * {@link Timing#OUTAGE_MILLIS} to call again, on an empty link.
   */
  private static final int DRAIN_AFTER_TICKS = 8_000 / TICK_MILLIS;

  /** A call waits for its voter to lead, unless the site has had no leader for this long. */
  private static final int CALL_AGAIN_AFTER_TICKS = 10_000 / TICK_MILLIS;

  /**
   * A deposed leader steps down within seconds. One that keeps claiming a low term for this long,
   * unopposed, leads a site whose log was rebuilt.
   */
  private static final int BELIEVE_LOW_TERM_AFTER_TICKS = 30_000 / TICK_MILLIS;

  /** A site that should call, and has not for this long, may know none of this one's addresses. */
  private static final int LEAVE_CARD_EVERY_TICKS = 8_000 / TICK_MILLIS;

  /** Time for the news of its departure to leave for a bank. */
  private static final int FAREWELL_TICKS = 1_000 / TICK_MILLIS;

  /** What a peer tells the gateway. These must not block. */
  interface Events {
    void signal(int site, byte[] body);

    void post(int site, byte[] body);

    void card(int site, Card card);

    void knock(int site);

    void retired(int site);
  }

  private final int site;
  private final Mail mail;
  private final Events events;
  private final Capture capture;
  private final Map<Session, Voter> voters = new HashMap<>();
  private final Set<Session> calls = new HashSet<>();
  private final Set<PorterLane> porters = ConcurrentHashMap.newKeySet();
  private byte @Nullable [] unsentSignal;
  private @Nullable Card ownCard;
  private int uncalledTicks;
  private final Widening widening = new Widening();
  private boolean active;
  private long ownTerm;
  private long highestTerm;
  private @Nullable Session leader;
  private long leadersSeen;
  private int unopposedTicks;
  private boolean member = true;
  private int departedTicks;
  private long beatMillis = Timing.HEARTBEAT_MILLIS;

  /** The far end of a session, and what it last said of itself. */
  private record Voter(String node, @Nullable State state) {}

  Peer(int site, Mail mail, Events events, Capture capture) {
    this.site = site;
    this.mail = mail;
    this.events = events;
    this.capture = capture;
  }

  int site() {
    return site;
  }

  Mail mail() {
    return mail;
  }

  synchronized boolean reachable() {
    return leader != null;
  }

  /** A session for this node to dial. It is closed if this node stops leading before it is up. */
  synchronized Session call() {
    Session session = new Session(ThreadLocalRandom.current().nextLong(), this);
    if (active) {
      calls.add(session);
    } else {
      session.close();
    }
    return session;
  }

  /** The session that a new lane belongs to. A new session replaces the node's earlier one. */
  synchronized Session attach(String node, long sessionId) {
    return known(sessionId).orElseGet(() -> attach(node, new Session(sessionId, this)));
  }

  synchronized Optional<Session> known(long sessionId) {
    return voters.keySet().stream().filter(session -> session.id() == sessionId).findAny();
  }

  synchronized Session attach(String node, Session session) {
    if (voters.containsKey(session)) return session;
    Map.copyOf(voters)
        .forEach((earlier, voter) -> {
          if (voter.node().equals(node)) forget(earlier);
        });
    calls.remove(session);
    // A call may have rung for all of an election.
    session.resetSilence();
    voters.put(session, new Voter(node, null));
    introduce(session);
    return session;
  }

  synchronized void forget(Session session) {
    session.close();
    calls.remove(session);
    voters.remove(session);
    if (leader == session) loseLeader();
  }

  synchronized void setActive(boolean nowActive, long term) {
    // The site's log may have been rebuilt since this node last led, and its terms begun again.
    if (nowActive && !active && leader == null) highestTerm = 0;
    active = nowActive;
    ownTerm = term;
    unsentSignal = null;
    mail.dropOutbox();
    porters.forEach(PorterLane::close);
    if (!active) List.copyOf(calls).forEach(this::forget);
    for (Session session : voters.keySet()) {
      session.resetSilence();
      introduce(session);
    }
  }

  /** While the site has no leader, the newest signal waits for one. */
  synchronized void signal(byte[] body) {
    if (!active) return;
    unsentSignal = leader == null ? body : null;
    if (leader == null) return;
    send(leader, leader.number(body));
    if (leader.width().wants(0)) mail.wakeLanes();
  }

  /** As {@link Gateway#line}. */
  synchronized long line() {
    Voter voter = active && leader != null ? voters.get(leader) : null;
    return voter != null && voter.state() != null && voter.state().takesPosts() ? leadersSeen : 0;
  }

  synchronized void post(byte[] body) {
    if (leader != null && line() != 0) send(leader, new Packet.Post(body));
  }

  synchronized void open(AttemptId attempt, int since) {
    switch (mail.open(attempt, since, ownTerm)) {
      case FIRST -> announceHeldBodies();
      case AFTER_LOSS -> {
        if (leader != null) forget(leader);
      }
      case NOTHING_NEW -> {}
    }
  }

  synchronized void wantAll(long round) {
    mail.wantAll(round);
    announceHeldBodies();
  }

  /** Sends long messages by this lane too, until it ends. */
  void servePorter(String node, Connection connection) throws IOException {
    PorterLane lane = new PorterLane(node, connection, mail);
    porters.add(lane);
    try {
      lane.run();
    } finally {
      porters.remove(lane);
    }
  }

  /**
   * Asks the site to send a body to this node, since its porter or disk has failed. It may not
   * hear.
   */
  synchronized void askFor(Packet.Lost lost) {
    if (leader != null) send(leader, lost);
  }

  void received(Session from, Packet packet) {
    if (packet instanceof Packet.Chunk chunk) {
      // A chunk may overtake its leader's claim on another lane, so its own term decides.
      if (isCurrent(chunk.position().term())) mail.accept(chunk);
    } else {
      capture.packet(false, site, packet);
      receivedControl(from, packet);
    }
  }

  synchronized void setOwnCard(@Nullable Card card) {
    ownCard = card;
    voters.keySet().forEach(this::sendCard);
  }

  /** Counts a tick, and says whether to call the site with this one's card. */
  synchronized boolean isCardDue(int slowdown) {
    uncalledTicks = active && member && voters.isEmpty() ? uncalledTicks + 1 : 0;
    return uncalledTicks >= slowdown * LEAVE_CARD_EVERY_TICKS;
  }

  synchronized void hastenCard() {
    uncalledTicks = Integer.MAX_VALUE / 2;
  }

  synchronized void noteCardLeft() {
    uncalledTicks = 0;
  }

  /** Takes a card that came in a call of its own. A leader's word comes before that. */
  synchronized void takeCard(Packet.Carded left) {
    capture.packet(false, site, left);
    if (leader == null) events.card(site, left.card());
    if (!member) events.knock(site);
  }

  /** The same for a signal, which any of the site's nodes may have left. */
  synchronized void takeNote(Packet.Signal note) {
    capture.packet(false, site, note);
    if (active) events.signal(site, note.body());
  }

  void hearRetired() {
    events.retired(site);
  }

  synchronized void setMember(boolean isMember) {
    member = isMember;
  }

  synchronized void expectSignalsEvery(long millis) {
    beatMillis = millis;
  }

  /**
   * Probes the leader when it has been silent, or every voter when none is known to lead. Other
   * sessions and unanswered calls carry nothing, and are left to TCP's keep-alive.
   */
  synchronized void tick() {
    departedTicks = member ? 0 : Math.min(departedTicks + 1, FAREWELL_TICKS);
    if (departedTicks == FAREWELL_TICKS) turnAway(_ -> true);
    if (!active) return;
    porters.forEach(PorterLane::tick);
    boolean resting = beatMillis == Long.MAX_VALUE;
    if (resting && leader != null) leader.resetSilence();
    long beatTicks = (resting ? Timing.HEARTBEAT_MILLIS : beatMillis) / TICK_MILLIS;
    for (Session session : leader != null ? List.of(leader) : List.copyOf(voters.keySet())) {
      long silence = session.tick() - beatTicks;
      int newsless = session.ticksSinceNews();
      if (newsless - beatTicks == PROBE_AFTER_TICKS) sendState(session, true);
      if (silence >= CLOSE_AFTER_TICKS || newsless >= DRAIN_AFTER_TICKS) forget(session);
    }
    for (Session call : List.copyOf(calls)) {
      if (leader != null) call.resetSilence();
      if (call.tick() >= CALL_AGAIN_AFTER_TICKS) forget(call);
    }
    boolean claimed =
        voters.values().stream().anyMatch(voter -> voter.state() != null && voter.state().active());
    unopposedTicks = leader == null && claimed ? unopposedTicks + 1 : 0;
    if (unopposedTicks >= BELIEVE_LOW_TERM_AFTER_TICKS) {
      highestTerm = 0;
      mail.forgetStream();
    }
  }

  /**
   * Counts a tick for the session's extra lanes, which last until the round is over.
   *
   * @param sentBytes all that has ever been written for the site
   * @param mayWiden if not, the link is only measured
   */
  synchronized void widen(long sentBytes, boolean mayWiden) {
    int mostLanes =
        mayWiden && leader != null && !leader.width().isFixed() ? Widening.MOST_LANES : 0;
    widening.tick(mail.backlogBytes(), sentBytes, mail.carriers(), mostLanes);
    if (leader == null || !leader.width().wish(widening.lanes())) return;
    sendState(leader, false);
    mail.wakeLanes();
  }

  synchronized Optional<Pace> pace() {
    return active ? widening.pace() : Optional.empty();
  }

  /** Ends the sessions of the nodes that their site has retired since they shook hands. */
  synchronized void turnAway(Predicate<String> isRetired) {
    Map.copyOf(voters)
        .forEach((session, voter) -> {
          if (isRetired.test(voter.node())) forget(session);
        });
    porters.stream().filter(lane -> isRetired.test(lane.node())).forEach(PorterLane::close);
  }

  synchronized void close() {
    List.copyOf(calls).forEach(this::forget);
    List.copyOf(voters.keySet()).forEach(this::forget);
  }

  private void announceHeldBodies() {
    Session to = leader;
    if (to != null) mail.holding().ifPresent(holding -> send(to, holding));
  }

  private synchronized boolean isCurrent(long term) {
    return term >= highestTerm;
  }

  private synchronized void receivedControl(Session from, Packet packet) {
    if (packet instanceof State state) {
      receivedState(from, state);
    } else if (packet instanceof Packet.Retired) {
      from.close();
      hearRetired();
    } else if (from == leader && packet instanceof Packet.Holding holding) {
      mail.learn(holding);
    } else if (from == leader && packet instanceof Packet.Carded(Card card)) {
      events.card(site, card);
    } else if (from == leader && packet instanceof Packet.Lost lost) {
      mail.lose(lost);
    } else if (from == leader && active && packet instanceof Packet.Post post) {
      events.post(site, post.body());
    } else if (from == leader && active && packet instanceof Packet.Signal signal) {
      if (from.isNews(signal)) events.signal(site, signal.body());
    }
  }

  private void receivedState(Session from, State state) {
    Voter voter = voters.get(from);
    if (voter == null) return;
    voters.put(from, new Voter(voter.node(), state));
    if (from.width().hearWish(state.lanes())) mail.wakeLanes();
    if (state.probe()) sendState(from, false);
    if (!state.active()) {
      if (from == leader) loseLeader();
    } else if (state.term() > highestTerm || (state.term() == highestTerm && from != leader)) {
      highestTerm = state.term();
      leader = from;
      leadersSeen++;
      widening.narrow();
      mail.reroute(from, state.lacks());
      announceHeldBodies();
      if (unsentSignal != null) signal(unsentSignal);
    }
  }

  private void loseLeader() {
    leader = null;
    mail.suspend();
  }

  private void introduce(Session session) {
    sendState(session, false);
    sendCard(session);
  }

  private void sendCard(Session session) {
    if (active && ownCard != null) send(session, new Packet.Carded(ownCard));
  }

  private void sendState(Session session, boolean probe) {
    send(session, new State(active, ownTerm, probe, mail.lacks(), true, session.width().own()));
  }

  private void send(Session session, Packet packet) {
    capture.packet(true, site, packet);
    session.enqueue(packet);
  }
}
