package org.crosscut.net.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Periodic;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.crosscut.net.socket.Listener;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.control.HubSite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries, counts, shapes and cuts the traffic between the sites of a local cluster. It listens on
 * loopback and connects only to the configured gateways. Its threads do not keep the JVM alive.
 */
public final class LinkProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkProcess.class);
  private static final int SAVE_EVERY_SECONDS = 5;

  /** Calls beyond so many wait in the kernel, where they take none of this process's files. */
  private static final int MOST_UNREAD = 64;

  private final LinkConfig config;
  private final Map<Integer, LinkConfig.Site> sites = new HashMap<>();
  private final Map<List<Integer>, Link> links = new HashMap<>();
  private final BitSet cut = new BitSet();
  private final Timeline timeline;
  private final Listener listener;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore unread = new Semaphore(MOST_UNREAD);
  private final Map<LinkRequest.Dial, Runnable> soleCalls = new ConcurrentHashMap<>();
  private final Periodic saver;
  private long rereadNanos = System.nanoTime();

  private LinkProcess(LinkConfig config) throws IOException {
    this.config = config;
    timeline = load(config.timelineFile());
    listener = new Listener(new InetSocketAddress(InetAddress.getLoopbackAddress(), config.port()));
    saver = Threads.repeat("timeline", Duration.ofSeconds(SAVE_EVERY_SECONDS), this::save);
  }

  public static LinkProcess start(LinkConfig config) throws IOException {
    LinkProcess process = new LinkProcess(config);
    process.listener.start(process::serveInTurn, process::serve);
    return process;
  }

  public InetSocketAddress address() {
    return listener.address();
  }

  @Override
  public void close() {
    saver.close();
    saver.awaitEnd();
    listener.close();
    threads.shutdownNow();
    save();
  }

  private void serveInTurn(Runnable service) {
    unread.acquireUninterruptibly();
    threads.execute(() -> {
      unread.release();
      service.run();
    });
  }

  private void serve(RawSocket socket) throws IOException, InterruptedException {
    LinkRequest.limitBuffers(socket);
    socket.probeRarely();
    switch (LinkRequest.read(new DataInputStream(socket.uncountedInput()))) {
      case LinkRequest.Dial dial -> connect(socket, dial);
      case LinkRequest.Command command -> answer(socket, command);
    }
  }

  /**
   * A busy process learns late that a call was given up, so the next one ends it. Its files so stay
   * bounded.
   */
  private void connect(RawSocket dialler, LinkRequest.Dial dial)
      throws IOException, InterruptedException {
    RawSocket gateway = new RawSocket();
    Runnable hangUp =
        () -> {
          dialler.close();
          gateway.close();
        };
    Runnable earlier = dial.sole() ? soleCalls.put(dial, hangUp) : null;
    try (gateway) {
      if (earlier != null) earlier.run();
      forward(dialler, gateway, dial);
    } finally {
      soleCalls.remove(dial, hangUp);
    }
  }

  private void forward(RawSocket dialler, RawSocket gateway, LinkRequest.Dial dial)
      throws IOException, InterruptedException {
    Link there = link(dial.from(), dial.to());
    Link back = link(dial.to(), dial.from());
    InetSocketAddress voter = gatewayOf(dial);
    // Past this the dialler has given up, so closing tells it nothing.
    if (!there.awaitWhole(TimeUnit.MILLISECONDS.toNanos(RawSocket.CONNECT_TIMEOUT_MILLIS))) return;
    // TCP's own handshake.
    Thread.sleep(there.delay().plus(back.delay()));
    LinkRequest.limitBuffers(gateway);
    gateway.dial(voter);
    gateway.probeRarely();
    dialler.uncountedOutput().write(LinkRequest.CONNECTED);
    threads.execute(new Pump(gateway, dialler, back, timeline)::run);
    new Pump(dialler, gateway, there, timeline).run();
  }

  private void answer(RawSocket socket, LinkRequest.Command command) throws IOException {
    String error = "";
    long value = 0;
    try {
      value = execute(command);
    } catch (ProtocolException e) {
      error = String.valueOf(e.getMessage());
    }
    DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    out.writeUTF(error);
    out.writeLong(value);
    out.flush();
  }

  private synchronized long execute(LinkRequest.Command command) throws ProtocolException {
    if (!MessageDigest.isEqual(command.token().getBytes(UTF_8), config.token().getBytes(UTF_8))) {
      throw new ProtocolException("wrong token");
    }
    return switch (command.verb()) {
      case CUT -> setCut(command.first(), true);
      case HEAL -> setCut(command.first(), false);
      case NEXT_CUT -> cut.nextSetBit(Math.clamp(command.first(), 0, HubSite.SITES));
      case BYTES_BETWEEN -> timeline.between(command.first(), command.second());
      case SENT -> link(command.first(), command.second()).deliveredBytes().get();
    };
  }

  private int setCut(long site, boolean nowCut) throws ProtocolException {
    site(site);
    cut.set((int) site, nowCut);
    links.forEach((ends, link) -> link.setCut(ends.stream().anyMatch(cut::get)));
    return nowCut ? 1 : 0;
  }

  private synchronized Link link(long from, long to) throws ProtocolException {
    Link fresh = new Link(site(from).turn(), site(to).turn(), config.megabitsPerSecond());
    fresh.setCut(cut.get((int) from) || cut.get((int) to));
    return links.computeIfAbsent(List.of((int) from, (int) to), _ -> fresh);
  }

  private synchronized InetSocketAddress gatewayOf(LinkRequest.Dial dial) throws ProtocolException {
    for (InetSocketAddress gateway : site(dial.to()).gateways()) {
      if (gateway.getPort() == dial.port()) return gateway;
    }
    if (System.nanoTime() - rereadNanos < 0) throw new ProtocolException("no such voter: " + dial);
    sites.putAll(config.sites().get());
    rereadNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    return gatewayOf(dial);
  }

  private synchronized LinkConfig.Site site(long number) throws ProtocolException {
    int key = Math.clamp(number, -1, HubSite.SITES);
    if (!sites.containsKey(key)) sites.putAll(config.sites().get());
    LinkConfig.Site site = sites.get(key);
    if (site == null) throw new ProtocolException("no site " + number);
    return site;
  }

  /** The timeline is only a measurement, so losing it must not keep a cluster from starting. */
  private static Timeline load(Path file) throws IOException {
    try {
      if (!Files.exists(file)) return new Timeline();
      return UnsupportedFormat.at(file, () -> Timeline.decode(Files.readAllBytes(file)));
    } catch (FormatException e) {
      LOG.warn("counting from zero, because {} is unusable: {}", file, e.getMessage());
      return new Timeline();
    }
  }

  private void save() {
    Path file = config.timelineFile();
    try {
      Disk.write(file, timeline.encode());
    } catch (IOException e) {
      LOG.warn("cannot save {}: {}", file, e.toString());
    }
  }
}
