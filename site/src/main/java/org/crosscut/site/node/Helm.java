package org.crosscut.site.node;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.crosscut.net.gateway.Gateway;
import org.crosscut.net.raft.ReplicatedLog;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Decider;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.Signal;
import org.crosscut.protocol.control.Silence;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.site.keys.Revocations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's turn at leading: its tenure and decider, and what they hear. One thread steps it. */
final class Helm<S extends SiteState, E, R> {
  private static final Logger LOG = LoggerFactory.getLogger(Helm.class);
  private static final int MOST_WAITING_SIGNALS = 4096;

  private record Heard(int site, Signal signal, long atMillis) {}

  private record Leading<S extends SiteState, E, R>(Tenure<S, E, R> tenure, Decider<S> decider) {}

  private final Voter<S, E, R> voter;
  private final Gateway gateway;
  private final Revocations revocations;
  private final StandDown standDown;
  private final BlockingQueue<Heard> heard = new ArrayBlockingQueue<>(MOST_WAITING_SIGNALS);
  private final Set<Integer> knocks = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Leading<S, E, R> leading;
  private volatile Onlooker onlooker = Onlooker.NONE;
  private volatile boolean onlookerFailed;

  Helm(Voter<S, E, R> voter, Node node, Gateway gateway) {
    this.voter = voter;
    this.gateway = gateway;
    gateway.onKnock(knocks::add);
    revocations = node.keys().revocations();
    standDown =
        new StandDown(site ->
            site > node.config().siteNumber()
                && node.consortium().gateways().getOrDefault(site, List.of()).size() > 1);
  }

  Optional<Tenure<S, E, R>> tenure() {
    return Optional.ofNullable(leading).map(Leading::tenure);
  }

  /** Takes a signal, on any thread. */
  void receive(int site, byte[] bytes) {
    long atMillis = Node.monotonicMillis();
    Heard news = new Heard(site, Json.read(bytes, Signal.class), atMillis);
    if (news.signal instanceof Signal.Timed timed) {
      tell(it -> it.hear(site, timed, atMillis));
    } else if (heard.offer(news)) {
      // Signals repeat, so one that finds the queue full is as good as lost on the link.
      voter.wake();
    }
  }

  /** Begins or ends a tenure as the log says, and hands on what was heard. */
  void listen(long nowMillis) {
    Leading<S, E, R> leader = updateLeadership(nowMillis);
    for (Integer site : List.copyOf(knocks)) {
      knocks.remove(site);
      if (leader != null) leader.decider.knocked(site);
    }
    for (Heard next = heard.poll(); next != null; next = heard.poll()) {
      if (leader != null) {
        leader.decider.hear(next.site, next.signal, next.atMillis);
        int site = next.site;
        revocations.hear(site, next.signal).ifPresent(news -> leader.tenure.signal(site, news));
      }
    }
  }

  /** Acts on the state, if this node leads. */
  void steer(S state, long nowMillis) {
    if (voter.bulletin().filter(told -> told.health().unreachable().isEmpty()).isPresent()) {
      standDown.allReached();
    }
    Leading<S, E, R> leader = leading;
    if (leader == null) return;
    Tenure<S, E, R> tenure = leader.tenure;
    Decider<S> decider = leader.decider;
    if (standDown.isDue(
        decider.reach(nowMillis), voter.tally().count(nowMillis) != null, nowMillis)) {
      voter.log().giveWay("another voter may reach the sites that this one cannot");
    }
    gateway.obey(HubSite.of(state.epoch()));
    gateway.admitBanks(decider.admitsBanks(state));
    gateway.expectSignalsEvery(decider.beatMillis());
    gateway.setActive(true, tenure.term());
    revocations.announce(gateway::reachable, tenure::signal);
    List<String> down = tenure.rollCall();
    Bulletin bulletin =
        new Bulletin(
            tenure.term(),
            state.version(),
            state.latestAttempt().round(),
            state.newestRoundOver(),
            decider.health(state, nowMillis),
            down);
    Silence silence = decider.silence(nowMillis);
    tenure.note(decider.commonLevel(state));
    voter.hearOwn(bulletin, silence, nowMillis);
    tenure.announce(bulletin, silence, nowMillis);
    tell(it -> decider.outlook(state, nowMillis).ifPresent(it::see));
    decider.step(state, nowMillis);
  }

  void admit(Onlooker only) {
    onlooker = only;
  }

  /** An onlooker's bug must cost no round. */
  private void tell(Consumer<Onlooker> news) {
    try {
      news.accept(onlooker);
    } catch (RuntimeException e) {
      if (!onlookerFailed) LOG.error("the timeline may have gaps", e);
      onlookerFailed = true;
    }
  }

  private @Nullable Leading<S, E, R> updateLeadership(long nowMillis) {
    ReplicatedLog log = voter.log();
    long term = log.term();
    boolean leads = log.isLeader() && log.term() == term;
    Leading<S, E, R> before = leading;
    if (before != null && !(leads && before.tenure.term() == term)) {
      LOG.info("no longer the leader");
      leading = null;
      before.tenure.end();
      standDown.tenureEnded();
      gateway.setActive(false, before.tenure.term());
    }
    if (leads && leading == null) {
      LOG.info("the leader in term {}", term);
      Tenure<S, E, R> tenure = new Tenure<>(voter, term);
      Decider<S> decider = voter.role().decider(tenure, voter.files(), nowMillis);
      decider.inherit(voter.silenceToInherit(nowMillis), nowMillis);
      leading = new Leading<>(tenure, decider);
    }
    return leading;
  }
}
