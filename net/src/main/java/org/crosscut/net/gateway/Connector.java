package org.crosscut.net.gateway;

import static org.crosscut.protocol.control.HubSite.isHub;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.crosscut.base.codec.FormatException;
import org.crosscut.net.link.LinkRequest;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.Listener;
import org.crosscut.net.socket.OtherRelease;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.RetiredPeer;
import org.crosscut.protocol.control.HubSite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the sessions between leaders. The lower-numbered site dials, but for a {@link Porter} and
 * to leave a {@link Card}. The two hubs have no session.
 *
 * <p>A leader calls every voter of such a site. One that does not lead leaves the call ringing, its
 * TLS greeting unanswered, and takes it up the moment that it does. So a voter that restarts costs
 * the links almost nothing, and a new leader does not wait to be found.
 *
 * <p>In a crowd, a session between two banks is <em>light</em>: one lane, on virtual threads.
 */
final class Connector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
  private static final int REDIAL_MILLIS = 200;

  /** Spreads the handshakes of extra lanes over about a second. */
  private static final int BETWEEN_DIALS_MILLIS = 3;

  private static final int MOST_SPREAD_MILLIS = 10_000;
  private static final int MAX_RINGING_CALLS = 4096;
  private static final int MOST_CARD_CALLS = 4;
  private static final int CARD_CALL_SECONDS = 3;
  private static final int MOST_UNREAD_BYTES = 16 << 10;

  /** What a refused caller sends unseen: its first packets, and greetings to the other voters. */
  private static final int UNSEEN_BYTES_A_REFUSAL = 768;

  /**
   * Linux lets one connection have 4 MB in flight by default, and 200 Mbps at 250 ms needs 6.25.
   * Only links to the hub carry enough to fill that, and the link process has its own window.
   */
  static final int BULK_LANES_TO_HUB = 3;

  private final GatewayConfig config;
  private final Credentials credentials;
  private final Meter meter;
  private final IntFunction<Peer> peers;
  private final Listener listener;
  private final Map<Route, Future<?>> diallers = new HashMap<>();
  private final Door toHub = new Door();
  private final Door toBanks = new Door();
  private final Semaphore ringing = new Semaphore(MAX_RINGING_CALLS);
  private volatile Map<Integer, List<InetSocketAddress>> sites = Map.of();
  private final Semaphore cardCalls = new Semaphore(MOST_CARD_CALLS);
  private volatile boolean crowd;

  /** The routes on which a hub has refused this site's last call. */
  private final Set<Route> refusing = ConcurrentHashMap.newKeySet();

  private final AtomicInteger redialling = new AtomicInteger();

  Connector(GatewayConfig config, Credentials credentials, Meter meter, IntFunction<Peer> peers)
      throws IOException {
    this.config = config;
    this.credentials = credentials;
    this.meter = meter;
    this.peers = peers;
    listener = new Listener(config.bind());
    listener.start(task -> threadsFor(credentials.site()).execute(task), this::accept);
  }

  /** Calls those of these sites that it is for this one to call, and no others. */
  synchronized void reach(Map<Integer, List<InetSocketAddress>> all, boolean isCrowd) {
    sites = new TreeMap<>(all);
    crowd = isCrowd;
    int own = credentials.site();
    List<Route> routes =
        sites.keySet().stream()
            .filter(site -> site > own && !isHub(own))
            .flatMap(this::routesTo)
            .toList();
    diallers.forEach((route, dialler) -> {
      if (!routes.contains(route)) dialler.cancel(true);
    });
    diallers.keySet().retainAll(routes);
    refusing.retainAll(routes);
    for (Route route : routes) {
      if (!diallers.containsKey(route))
        diallers.put(route, threadsFor(route.to()).submit(() -> keepConnected(route)));
    }
  }

  InetSocketAddress address() {
    return listener.address();
  }

  /** From this site to each voter of each bank. */
  List<Route> routesToBanks() {
    return sites.keySet().stream().filter(site -> !isHub(site)).flatMap(this::routesTo).toList();
  }

  private Stream<Route> routesTo(int site) {
    return sites.getOrDefault(site, List.of()).stream().map(address -> new Route(site, address));
  }

  /**
   * Tells a site that is to call this one where it is, in the background. Says whether it has begun
   * to.
   */
  boolean leaveCard(int site, Packet.Carded card) {
    if (site > credentials.site() || isHub(site) || !toBanks.isOpen()) return false;
    return callBriefly(
        routesTo(site).<Callable<Boolean>>map(route -> () -> leaveCard(route, card)).toList());
  }

  /** Leaves a signal with a site's leader in the background, whether or not either is a member. */
  void leaveNote(List<Route> routes, Packet.Signal note) {
    var _ =
        callBriefly(
            routes.stream().<Callable<Boolean>>map(route -> () -> leaveNote(route, note)).toList());
  }

  /** Nothing that the far end says is taken in. Returns whether it hung up. */
  private boolean leaveNote(Route route, Packet.Signal note) throws IOException {
    try (RawSocket socket = new RawSocket()) {
      open(route, socket);
      socket.chargeTo(meter::addOutside, meter::addOutside);
      Connection connection =
          Connection.patientClient(
              socket, credentials.contextFor(route.to()), credentials.onLink(Packet.PROTOCOL));
      new Packet.Hello(ThreadLocalRandom.current().nextLong(), Packet.CARD_LANE)
          .writeTo(connection);
      note.writeTo(connection);
      return socket.getInputStream().readNBytes(MOST_UNREAD_BYTES).length < MOST_UNREAD_BYTES;
    }
  }

  /** Says whether it has begun the calls. */
  private boolean callBriefly(List<Callable<Boolean>> calls) {
    if (!cardCalls.tryAcquire()) return false;
    Threads.LIGHT.execute(() -> {
      try {
        Threads.LIGHT.invokeAll(calls, CARD_CALL_SECONDS, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        cardCalls.release();
      }
    });
    return true;
  }

  /**
   * Only the site's leader answers. It hangs up once it has the card, unless this node is retired.
   */
  private boolean leaveCard(Route route, Packet.Carded card) throws IOException {
    try (RawSocket socket = new RawSocket()) {
      long session = ThreadLocalRandom.current().nextLong();
      Connection connection = dial(route, socket, session);
      new Packet.Hello(session, Packet.CARD_LANE).writeTo(connection);
      card.writeTo(connection);
      boolean retired = Packet.readFrom(connection) instanceof Packet.Retired;
      if (retired) peers.apply(route.to()).hearRetired();
      return retired;
    }
  }

  /** Says with whom new sessions may open. */
  void admit(boolean hub, boolean banks) {
    toHub.set(hub);
    toBanks.set(banks);
  }

  @Override
  public synchronized void close() {
    diallers.values().forEach(dialler -> dialler.cancel(true));
    listener.close();
  }

  /** The link process loses nothing, and a light session has too little to send. */
  boolean mayWiden(int site) {
    return config.link() == null && !(isLight(site) && isLight(credentials.site()));
  }

  private boolean isLight(int site) {
    return crowd && !isHub(site);
  }

  private ExecutorService threadsFor(int site) {
    return isLight(site) ? Threads.LIGHT : Threads.POOL;
  }

  private static void lighten(RawSocket socket) throws IOException {
    socket.useSmallBuffers();
    socket.probeRarely();
  }

  private void accept(RawSocket socket) throws IOException, InterruptedException {
    if (isLight(credentials.site())) lighten(socket);
    if (!letRing(socket)) return;
    if (config.link() != null) LinkRequest.limitBuffers(socket);
    Connection connection = answer(socket);
    int site = siteOfCaller(socket, connection);
    if (!(Packet.readFrom(connection) instanceof Packet.Hello hello)) {
      throw new ProtocolException("site " + site + " did not say which session it opens");
    }
    boolean porter = hello.lane() == Packet.PORTER_LANE && isHub(site);
    if (site == credentials.site()
        || (isHub(site) && isHub(credentials.site()))
        || (site > credentials.site() && !porter && hello.lane() != Packet.CARD_LANE)) {
      throw new ProtocolException("site " + site + " may not dial");
    }
    meter.watch(socket, site, hello.session());
    String node = Credentials.nodeOf(connection.peer());
    if (porter) {
      peers.apply(site).servePorter(node, connection);
    } else if (hello.lane() == Packet.CARD_LANE) {
      Packet left = Packet.readFrom(connection);
      if (left instanceof Packet.Carded card) peers.apply(site).takeCard(card);
      if (left instanceof Packet.Signal note) peers.apply(site).takeNote(note);
    } else if (ExtraLane.isOne(hello.lane())) {
      Peer peer = peers.apply(site);
      // One that comes late must not bring its session back.
      Session session = peer.known(hello.session()).orElseThrow(ConnectException::new);
      hello.writeTo(connection);
      new ExtraLane(session, peer.mail(), hello.lane(), () -> true).run(socket, connection);
    } else {
      peers.apply(site).attach(node, hello.session()).run(hello.lane(), connection);
    }
  }

  /**
   * A bank that has yet to join, or has left, calls again and again. It calls both hubs alike, and
   * only the count of the one that publishes is heard.
   */
  private Connection answer(RawSocket socket) throws IOException {
    try {
      return credentials.answer(
          socket, credentials.consortiumContext(), credentials.onLink(Packet.PROTOCOL));
    } catch (SSLHandshakeException e) {
      if (e.getCause() instanceof CertificateException) {
        int own = credentials.site();
        int times = isHub(own) && sites.containsKey(HubSite.STANDBY.site()) ? 2 : 1;
        LongConsumer charge = bytes -> meter.addOutside(times * bytes);
        socket.chargeTo(charge, charge);
        charge.accept(UNSEEN_BYTES_A_REFUSAL);
      }
      throw e;
    }
  }

  /** A removed voter with an old disk may have nobody else left to tell it. */
  private int siteOfCaller(RawSocket socket, Connection connection) throws IOException {
    try {
      return credentials.siteOf(connection.peer());
    } catch (RetiredPeer retired) {
      new Packet.Retired().writeTo(connection);
      // Closing on unread bytes would send a reset, which may overtake the packet.
      socket.setSoTimeout(CARD_CALL_SECONDS * 1000);
      var _ = socket.getInputStream().readNBytes(MOST_UNREAD_BYTES);
      throw retired;
    }
  }

  /**
   * Returns whether to answer, which is when banks are admitted and the caller is still there. A
   * bank that was removed in mid-round never admits them again, and must still get the hub's note.
   */
  private boolean letRing(RawSocket socket) throws IOException, InterruptedException {
    if (toBanks.await(0, TimeUnit.SECONDS)) return true;
    if (!ringing.tryAcquire()) return false;
    try {
      while (!toBanks.await(1, TimeUnit.SECONDS) && !isShunned()) {
        if (!socket.awaitsAnswer()) return false;
      }
      return true;
    } finally {
      ringing.release();
    }
  }

  private boolean isShunned() {
    return toHub.isOpen()
        && !refusing.isEmpty()
        && sites.keySet().stream().noneMatch(site -> isHub(site) && peers.apply(site).reachable());
  }

  private void keepConnected(Route route) {
    boolean refused = false;
    try {
      while (true) {
        (isHub(route.to()) ? toHub : toBanks).await();
        refused = runSession(route, refused);
        if (refused && isHub(route.to())) refusing.add(route);
        else refusing.remove(route);
        // A handshake costs kilobytes, so wrong keys must not be retried at full speed.
        Thread.sleep(refused ? 10 * REDIAL_MILLIS : REDIAL_MILLIS);
        if (isLight(route.to())) spreadOut();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The more calls have failed, the longer each waits, so together they cost about the same. */
  private void spreadOut() throws InterruptedException {
    long meanMillis =
        Math.min((long) redialling.getAndIncrement() * REDIAL_MILLIS / 2, MOST_SPREAD_MILLIS);
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(2 * meanMillis + 1));
    } finally {
      redialling.decrementAndGet();
    }
  }

  private int[] lanesTo(int site) {
    if (isLight(site)) return new int[] {Session.ONLY_LANE};
    boolean striped = config.link() == null && isHub(site);
    return IntStream.rangeClosed(0, striped ? BULK_LANES_TO_HUB : 1).toArray();
  }

  /** Returns whether one end would not accept the other. */
  private boolean runSession(Route route, boolean wasRefused) throws InterruptedException {
    Peer peer = peers.apply(route.to());
    Session session = peer.call();
    List<Callable<Boolean>> work = new ArrayList<>();
    for (int lane : lanesTo(route.to())) {
      Packet.Hello hello = new Packet.Hello(session.id(), lane);
      work.add(() -> {
        // Each lane's handshake costs a round two kilobytes, which only bulk is worth.
        if (isHub(route.to()) && hello.lane() > Session.CONTROL_LANE + 1) session.awaitBulk();
        if (wasRefused && hello.lane() == Session.CONTROL_LANE + 1) session.awaitAnswer();
        return runLane(route, session, hello);
      });
    }
    if (mayWiden(route.to())) work.add(() -> keepWide(route, session));
    try {
      return threadsFor(route.to()).invokeAll(work).stream()
          .anyMatch(lane -> lane.state() != Future.State.SUCCESS || lane.resultNow());
    } finally {
      peer.forget(session);
    }
  }

  /** Dials extra lanes until the session ends. The other lanes tell of any refusal. */
  private boolean keepWide(Route route, Session session) throws InterruptedException {
    while (true) {
      int place = session.width().takePlace();
      if (place < 0) return false;
      Threads.LIGHT.execute(() -> runExtraLane(route, session, place));
      Thread.sleep(BETWEEN_DIALS_MILLIS);
    }
  }

  /** One that cannot be opened costs the session nothing. */
  private void runExtraLane(Route route, Session session, int place) {
    RawSocket socket = new RawSocket();
    Runnable closer = socket::close;
    session.onClose(closer);
    try (socket) {
      socket.useSmallBuffers();
      Connection connection = dial(route, socket, session.id());
      int lane = place < ExtraLane.HERALDS ? ExtraLane.HERALD : ExtraLane.CARRIER;
      Packet hello = new Packet.Hello(session.id(), lane);
      hello.writeTo(connection);
      // The far end may have given up on the handshake, and a chunk that is lost ends the session.
      if (!hello.equals(Packet.readFrom(connection))) throw new ProtocolException("no echo");
      new ExtraLane(
              session, peers.apply(route.to()).mail(), lane, () -> session.width().wants(place))
          .run(socket, connection);
    } catch (IOException | FormatException | InterruptedException e) {
      LOG.debug("an extra lane to site {} ended: {}", route.to(), e.toString());
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10 * REDIAL_MILLIS));
    } finally {
      session.withdraw(closer);
      session.width().leavePlace(place);
    }
  }

  /** Returns whether the lane ended because one end would not accept the other. */
  private boolean runLane(Route route, Session session, Packet.Hello hello) {
    boolean shookHands = false;
    try (RawSocket socket = new RawSocket()) {
      session.onClose(socket::close);
      Connection connection = dial(route, socket, session.id());
      shookHands = true;
      hello.writeTo(connection);
      peers
          .apply(route.to())
          .attach(Credentials.nodeOf(connection.peer()), session)
          .run(hello.lane(), connection);
    } catch (IOException | FormatException e) {
      if (e instanceof OtherRelease other) credentials.noteRelease(route.to(), other);
      if (isOverCertificates(e)) credentials.noteDistrust(route.to());
      if (isRefusal(e)) {
        LOG.warn("no session with site {} at {}: {}", route.to(), route.address(), e.toString());
        return true;
      }
      LOG.debug("session with site {} ended: {}", route.to(), e.toString());
    } finally {
      session.close();
    }
    // A caller's handshake ends before it is judged, and a reset may overtake the alert.
    return shookHands && !session.wasAnswered();
  }

  /** Whichever end refused. The JDK gives the far end's alert only in words. */
  private static boolean isOverCertificates(Exception failure) {
    return failure instanceof SSLHandshakeException
        && (failure.getCause() instanceof CertificateException
            || String.valueOf(failure.getMessage()).contains("certificate"));
  }

  /** TLS also wraps plain network failures, which it gives as the cause. */
  private static boolean isRefusal(Exception failure) {
    return failure instanceof FormatException
        || failure instanceof ProtocolException
        || (failure instanceof SSLException && !(failure.getCause() instanceof IOException));
  }

  /** Returns once the voter answers, which it does when it leads. */
  Connection dial(Route route, RawSocket socket, long session) throws IOException {
    if (!sites.containsKey(route.to())) throw new ConnectException("the site has left");
    open(route, socket);
    meter.watch(socket, route.to(), session);
    Connection connection =
        Connection.patientClient(
            socket, credentials.consortiumContext(), credentials.onLink(Packet.PROTOCOL));
    int answered = credentials.siteOf(connection.peer());
    if (answered != route.to()) {
      throw new SSLPeerUnverifiedException("site " + answered + " answered in its place");
    }

    return connection;
  }

  private void open(Route route, RawSocket socket) throws IOException {
    boolean light = isLight(route.to()) && !isHub(credentials.site());
    if (config.link() == null) {
      socket.dial(route.address());
    } else {
      new LinkRequest.Dial(credentials.site(), route.to(), route.address().getPort(), light)
          .open(socket, config.link());
    }
    if (light) lighten(socket);
  }
}
