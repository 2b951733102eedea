package org.crosscut.net.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.crosscut.base.Aborted;
import org.crosscut.base.Periodic;
import org.crosscut.net.tls.Credentials;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's end of the links between sites. It connects, speaks and listens for its site only while
 * it is {@linkplain #setActive active}. No method waits for the network.
 */
public final class Gateway implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
  private static final int MAX_QUEUED_EVENTS = 4096;

  /** What a frame and TLS add to a post. */
  public static final int POST_OVERHEAD_BYTES = 48;

  /** Hears another site's leader. */
  public interface SignalListener {
    void onSignal(int site, byte[] body);
  }

  private final Map<Integer, Peer> peers = new ConcurrentSkipListMap<>();
  private final Allowance allowance = new Allowance();

  private final int ownSite;
  private final Path folder;
  private final Meter meter;
  private final Capture capture;
  private final Connector connector;
  private final ThreadPoolExecutor dispatcher;
  private final List<Periodic> clocks;
  private volatile SignalListener signalListener = (_, _) -> {};
  private volatile SignalListener postListener = (_, _) -> {};
  private volatile SignalListener hubPostListener = (_, _) -> {};

  private volatile BiConsumer<Integer, Card> cardListener = (_, _) -> {};
  private volatile IntConsumer retiredListener = _ -> {};
  private volatile IntConsumer knockListener = _ -> {};
  private volatile @Nullable Card ownCard;
  private List<Integer> banks = List.of();
  private HubSite publisher = HubSite.HUB;
  private boolean active;
  private boolean banksAdmitted = true;
  private long term;
  private AttemptId newest = AttemptId.NONE;
  private long roundsOver;
  private @Nullable AttemptCourier courier;
  private volatile @Nullable Porter porter;

  /** Starts to listen and to dial. The credentials say which site this is. */
  public Gateway(GatewayConfig config, Credentials credentials) throws IOException {
    ownSite = credentials.site();
    ThreadFactory threads = Thread.ofPlatform().daemon().name("gateway-", 0).factory();
    dispatcher =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_EVENTS),
            threads,
            new ThreadPoolExecutor.DiscardOldestPolicy());
    dispatcher.prestartCoreThread();
    meter = new Meter(credentials.site(), HubSite.SITES, () -> System.nanoTime() / 1_000_000);
    folder = config.spool();
    capture = new Capture(config.capture());
    addPeer(HubSite.HUB.site());
    // A standby that is not configured is as one that never answers.
    addPeer(HubSite.STANDBY.site());
    connector = new Connector(config, credentials, meter, this::peer);
    credentials.formerMembers().onCall(new Dispatch()::knock);
    seat(config.sites());
    Runnable tick =
        () -> {
          for (Peer peer : peers.values()) {
            peer.turnAway(node -> credentials.isRevoked(peer.site(), node));
            peer.tick();
            peer.widen(meter.sent(peer.site()), connector.mayWiden(peer.site()));
            leaveCardIfDue(peer);
            if (peer.reachable()) credentials.handshakes().accepted(peer.site());
          }
        };
    Consumer<Throwable> note = e -> LOG.error("a tick of the gateway failed", e);
    clocks =
        List.of(
            new Periodic("gateway-tick", Duration.ofMillis(Peer.TICK_MILLIS), tick, note),
            new Periodic("gateway-meter", Duration.ofSeconds(1), meter::tidy, note));
  }

  /**
   * Says which sites there are now. Sessions with any other end.
   *
   * @param sites by number, the gateway address of each voter; this site's may be empty
   */
  public synchronized void seat(Map<Integer, List<InetSocketAddress>> sites) {
    sites.keySet().forEach(this::addPeer);
    peers.forEach((site, peer) -> peer.setMember(sites.containsKey(site)));
    banks = sites.keySet().stream().filter(site -> !HubSite.isHub(site)).sorted().toList();
    connector.reach(sites, Membership.isCrowd(banks.size()));
  }

  private void addPeer(int site) {
    if (site == ownSite || peers.containsKey(site)) return;
    Mail mail =
        new Mail(
            folder,
            allowance,
            (attempt, topic, body) -> capture.message(false, site, attempt, topic, body));
    mail.release(roundsOver);
    Peer peer = new Peer(site, mail, new Dispatch(), capture);
    peer.setOwnCard(ownCard);
    peer.setActive(active, term);
    peers.put(site, peer);
  }

  /** Says what to tell other sites of this one's addresses, while active. */
  public synchronized void setOwnCard(Card card) {
    if (card.equals(ownCard)) return;
    ownCard = card;
    peers.values().forEach(peer -> peer.setOwnCard(card));
  }

  /** Sets who hears other sites' cards, by their numbers. */
  public void onCard(BiConsumer<Integer, Card> listener) {
    cardListener = listener;
  }

  /** Sets who hears the number of a site that turns this node away as a retired one. */
  public void onRetired(IntConsumer listener) {
    retiredListener = listener;
  }

  /** Calls the sites that have yet to call this one, without the usual wait. */
  public void leaveCardsNow() {
    peers.values().forEach(Peer::hastenCard);
  }

  private void leaveCardIfDue(Peer peer) {
    Card card = ownCard;
    // A bank makes about one such call a second at most, however many others are down.
    int slowdown = HubSite.isHub(ownSite) ? 1 : Math.max(1, peers.size() / 8);
    if (card == null || !peer.isCardDue(slowdown)) return;
    Packet.Carded packet = new Packet.Carded(card);
    if (!connector.leaveCard(peer.site(), packet)) return;
    capture.packet(true, peer.site(), packet);
    peer.noteCardLeft();
  }

  /** Where this gateway listens. */
  public InetSocketAddress address() {
    return connector.address();
  }

  public Meter meter() {
    return meter;
  }

  /** The bytes of messages that have yet to leave. */
  public long unsentBytes() {
    return peers.values().stream().mapToLong(peer -> peer.mail().unsentBytes()).sum();
  }

  /** The bytes of all messages that have ever been let go. */
  public long takenBytes() {
    return allowance.taken();
  }

  /**
   * Lets messages leave until {@link #takenBytes} would pass this. At first all may.
   *
   * @param onHeld runs when one has to wait, and must not block
   */
  public void allow(long bytes, Runnable onHeld) {
    if (allowance.set(bytes, onHeld)) peers.values().forEach(peer -> peer.mail().wakeLanes());
  }

  /**
   * Says whether this node leads its site, and in which Raft term. A change aborts the open
   * courier. Saying the same again costs nothing.
   */
  public synchronized void setActive(boolean nowActive, long nowTerm) {
    if (active == nowActive && (!active || term == nowTerm)) return;
    if (courier != null) courier.abort("this site's leader changed");
    active = nowActive;
    term = nowTerm;
    peers.values().forEach(peer -> peer.setActive(nowActive, nowTerm));
    admitBanks(banksAdmitted);
  }

  /**
   * Says how often each site sends signals, so that one that keeps to it is not probed. {@link
   * Long#MAX_VALUE} is for one that sends none.
   */
  public void expectSignalsEvery(IntToLongFunction millisBySite) {
    peers.forEach((site, peer) -> peer.expectSignalsEvery(millisBySite.applyAsLong(site)));
  }

  /** At a bank: says which hub the attempts that are opened from now on deal with. */
  public synchronized void obey(HubSite hub) {
    publisher = hub;
  }

  /** Says whether this node, while active, opens new sessions with banks. At first it does. */
  public synchronized void admitBanks(boolean admitted) {
    banksAdmitted = admitted;
    connector.admit(active, active && admitted);
  }

  /**
   * How long ago data came from the site for a round that was not over. That shows the link to work
   * but not the sender to live, since its kernel may hold many seconds' worth.
   */
  public long millisSinceData(int site) {
    return peer(site).mail().millisSinceChunk();
  }

  /** Whether the site has a leader that is connected and, if this node is active, answering. */
  public boolean reachable(int site) {
    return peers.containsKey(site) && peer(site).reachable();
  }

  /** By site, of the links on which this leader's newest round has had a lasting backlog. */
  public Map<Integer, Pace> paces() {
    Map<Integer, Pace> paces = new TreeMap<>();
    peers.forEach((site, peer) -> peer.pace().ifPresent(pace -> paces.put(site, pace)));
    return paces;
  }

  /** How many lanes to the site's porters are ready for parcels. */
  public int porterLanes(int site) {
    return peer(site).mail().porterLanes();
  }

  /** Sends up to 1 MiB to the site's leader, ahead of any bulk data. It may be lost. */
  public void signal(int site, byte[] body) {
    if (body.length > Packet.MAX_BODY_BYTES) {
      throw new IllegalArgumentException("a signal of " + body.length + " bytes is too large");
    }
    peer(site).signal(body);
  }

  /** The same in a call of its own, for a site that is not seated. */
  public void leaveNote(int site, List<InetSocketAddress> addresses, byte[] body) {
    Packet.Signal note = new Packet.Signal(1, body);
    capture.packet(true, site, note);
    connector.leaveNote(addresses.stream().map(at -> new Route(site, at)).toList(), note);
  }

  /**
   * Names the way to the site's leader, and changes whenever a post may have been lost. It is 0
   * while there is none, or that leader's release takes no posts.
   */
  public long line(int site) {
    return peers.containsKey(site) ? peer(site).line() : 0;
  }

  /** Sends up to 1 MiB to the site's leader, in order and ahead of any bulk data. */
  public void post(int site, byte[] body) {
    if (body.length > Packet.MAX_BODY_BYTES) {
      throw new IllegalArgumentException("a post of " + body.length + " bytes is too large");
    }
    peer(site).post(body);
  }

  /** Sets who hears the posts of banks. */
  public void onPost(SignalListener listener) {
    postListener = listener;
  }

  public void onPostOfHub(SignalListener listener) {
    hubPostListener = listener;
  }

  /** Sets who hears the number of a site that calls although it is no longer seated. */
  public void onKnock(IntConsumer listener) {
    knockListener = listener;
  }

  /** Sets who hears signals. All listeners run on one thread, in order of arrival. */
  public void onSignal(SignalListener listener) {
    signalListener = listener;
  }

  /**
   * Begins an attempt and aborts the one before. It can receive all that has come in its round. Its
   * courier knows the banks by their places among those that are seated.
   *
   * @param since the number of the oldest attempt, at any site, whose messages are not void
   * @throws Aborted if this node is not active, or has opened this attempt or a later one
   */
  public synchronized AttemptCourier open(AttemptId attempt, int since) {
    if (!active) throw new Aborted("this node does not lead its site");
    if (!attempt.isAfter(newest) || attempt.round() <= roundsOver) {
      throw new Aborted("attempt " + attempt + " is over");
    }
    if (courier != null) courier.abort("replaced by attempt " + attempt);
    newest = attempt;
    Map<Integer, Peer> inRound = new TreeMap<>();
    for (int place = 0; place < banks.size(); place++) {
      if (banks.get(place) != ownSite) inRound.put(place, peer(banks.get(place)));
    }
    if (!HubSite.isHub(ownSite)) inRound.put(banks.size(), peer(publisher.site()));
    inRound.values().forEach(peer -> peer.open(attempt, since));
    courier = new AttemptCourier(attempt, inRound, capture);
    return courier;
  }

  /**
   * At a follower of the hub: says of which round's uploads it should take a share, or 0 for none.
   * Saying the same again costs nothing.
   *
   * @param accounts the round's size, by which the banks tell its bulk from the rest
   */
  public synchronized void carry(long round, long accounts) {
    Porter known = porter;
    if (round > roundsOver && (known == null || known.round() < round)) {
      if (known != null) known.discard();
      known = new Porter(round, accounts, folder, connector, capture);
      porter = known;
    }
    if (known != null) known.take(known.round() == round);
  }

  /**
   * A body that this node has carried.
   *
   * @throws Aborted if it cannot be had here
   */
  public byte[] fetch(Ticket ticket) {
    Porter known = porter;
    if (known == null || known.round() != ticket.round()) {
      throw new Aborted("this node has carried nothing in round " + ticket.round());
    }
    try {
      return known.fetch(ticket.site(), ticket.body());
    } catch (IOException e) {
      throw new Aborted(String.valueOf(e.getMessage()), e);
    }
  }

  /** Ends this round and all earlier ones, and erases their messages. Repeats cost nothing. */
  public synchronized void release(long round) {
    if (round <= roundsOver) return;
    roundsOver = round;
    Porter known = porter;
    if (known != null && known.round() <= round) {
      known.discard();
      porter = null;
    }
    if (courier != null && newest.round() <= round) courier.abort("the round is over");
    peers.values().forEach(peer -> peer.mail().release(round));
  }

  @Override
  public synchronized void close() {
    if (courier != null) courier.abort("the node is shutting down");
    release(Long.MAX_VALUE);
    active = false;
    connector.admit(false, false);
    clocks.forEach(Periodic::close);
    connector.close();
    peers.values().forEach(Peer::close);
    dispatcher.shutdownNow();
    capture.close();
  }

  private Peer peer(int site) {
    Peer peer = peers.get(site);
    if (peer == null) throw new IllegalArgumentException("there is no other site " + site);
    return peer;
  }

  /** Moves listeners off the readers, so that a slow one cannot make this node look dead. */
  private final class Dispatch implements Peer.Events {
    @Override
    public void card(int site, Card card) {
      dispatcher.execute(() -> cardListener.accept(site, card));
    }

    @Override
    public void post(int site, byte[] body) {
      dispatcher.execute(
          () -> (HubSite.isHub(site) ? hubPostListener : postListener).onSignal(site, body));
    }

    @Override
    public void retired(int site) {
      dispatcher.execute(() -> retiredListener.accept(site));
    }

    @Override
    public void knock(int site) {
      dispatcher.execute(() -> knockListener.accept(site));
    }

    @Override
    public void signal(int site, byte[] body) {
      dispatcher.execute(() -> signalListener.onSignal(site, body));
    }
  }
}
