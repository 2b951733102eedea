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
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Periodic;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.base.files.Disk;
import org.crosscut.net.socket.Listener;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.socket.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries, counts, shapes and cuts the traffic between the sites of a local cluster. It listens on
 * loopback and connects only to the configured gateways. Its threads do not keep the JVM alive.
 */
public final class LinkProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkProcess.class);
  private static final int SAVE_EVERY_SECONDS = 5;

  private final LinkConfig config;
  private final Link[][] links;
  private final boolean[] cut;
  private final Timeline timeline;
  private final Listener listener;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Periodic saver;

  private LinkProcess(LinkConfig config) throws IOException {
    this.config = config;
    int sites = config.gateways().size();
    cut = new boolean[sites];
    links = new Link[sites][sites];
    for (int from = 0; from < sites; from++) {
      for (int to = 0; to < sites; to++) {
        links[from][to] = new Link(from, to, config.megabitsPerSecond());
      }
    }
    timeline = load(config.timelineFile());
    listener = new Listener(new InetSocketAddress(InetAddress.getLoopbackAddress(), config.port()));
    saver = Threads.repeat("timeline", Duration.ofSeconds(SAVE_EVERY_SECONDS), this::save);
  }

  public static LinkProcess start(LinkConfig config) throws IOException {
    LinkProcess process = new LinkProcess(config);
    process.listener.start(process.threads, process::serve);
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

  private void serve(RawSocket socket) throws IOException, InterruptedException {
    LinkRequest.limitBuffers(socket);
    switch (LinkRequest.read(new DataInputStream(socket.uncountedInput()))) {
      case LinkRequest.Dial dial -> forward(socket, dial);
      case LinkRequest.Command command -> answer(socket, command);
    }
  }

  private void forward(RawSocket dialler, LinkRequest.Dial dial)
      throws IOException, InterruptedException {
    Link there = links[site(dial.from())][site(dial.to())];
    Link back = links[dial.to()][dial.from()];
    List<InetSocketAddress> voters = config.gateways().get(dial.to());
    if (dial.voter() >= voters.size()) throw new ProtocolException("no such voter: " + dial);
    // Past this the dialler has given up, so closing tells it nothing.
    if (!there.awaitWhole(TimeUnit.MILLISECONDS.toNanos(RawSocket.CONNECT_TIMEOUT_MILLIS))) return;
    // TCP's own handshake.
    Thread.sleep(there.delay().plus(back.delay()));
    try (RawSocket gateway = new RawSocket()) {
      LinkRequest.limitBuffers(gateway);
      gateway.dial(voters.get(dial.voter()));
      dialler.uncountedOutput().write(LinkRequest.CONNECTED);
      threads.execute(new Pump(gateway, dialler, back, timeline)::run);
      new Pump(dialler, gateway, there, timeline).run();
    }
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
      case CUT -> setCut(site(command.first()), true);
      case HEAL -> setCut(site(command.first()), false);
      case IS_CUT -> cut[site(command.first())] ? 1 : 0;
      case SITES -> cut.length;
      case BYTES_BETWEEN -> timeline.between(command.first(), command.second());
      case SENT -> links[site(command.first())][site(command.second())].deliveredBytes().get();
    };
  }

  private int setCut(int site, boolean nowCut) {
    cut[site] = nowCut;
    for (int other = 0; other < cut.length; other++) {
      links[site][other].setCut(nowCut || cut[other]);
      links[other][site].setCut(nowCut || cut[other]);
    }
    return nowCut ? 1 : 0;
  }

  private int site(long number) throws ProtocolException {
    if (number < 0 || number >= cut.length) throw new ProtocolException("no site " + number);
    return (int) number;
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
