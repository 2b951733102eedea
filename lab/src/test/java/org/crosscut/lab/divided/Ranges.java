package org.crosscut.lab.divided;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.security.KeyStore;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import javax.net.ssl.*;
import org.crosscut.base.*;
import org.crosscut.bsp.*;
import org.crosscut.graph.pairs.*;
import org.crosscut.protocol.wire.*;
import org.crosscut.spectral.sparsify.*;

/**
 * Prototype: one voter's process. It folds its range of standing tiles, runs the product's sampler
 * with the others over TLS, and codes its range's pages under fresh pseudonyms.
 *
 * <p>Arguments: folder, rank, ranks, first port, runs. {@code -Dranges} gives where the ranges end,
 * and {@code -DnsAByte} makes both ends of each connection burn so much CPU, as a tunnel does.
 */
public final class Ranges implements Wires, Progress {
  static final double NS_A_BYTE = Double.parseDouble(System.getProperty("nsAByte", "0"));
  final int rank, size;
  final List<BlockingQueue<Message>> out = new ArrayList<>(), in = new ArrayList<>();
  final Map<String, Long> bySite = new TreeMap<>();
  final AtomicLong sent = new AtomicLong();
  final StringBuilder line = new StringBuilder();
  String stage = "";
  long cpu, wall, bytes, began;

  public static void main(String[] a) throws Exception {
    Path dir = Path.of(a[0]);
    Layout layout = Layout.read(dir);
    Ranges wires = new Ranges(dir, Integer.parseInt(a[1]), Integer.parseInt(a[2]), Integer.parseInt(a[3]));
    Team team = wires.size == 1 ? Team.SOLO : new SteppedTeam(wires);
    for (int run = Integer.parseInt(a[4]); run > 0; run--) wires.run(dir, layout, team, run == 1);
    for (String districts : System.getProperty("then", "").split(",")) {
      if (districts.isEmpty()) continue;
      System.setProperty("districts", districts);
      System.out.print(districts + " districts ");
      wires.run(dir, layout, team, true);
    }
    Collectives.sum(team, 0L);
    Thread.sleep(500);
    System.exit(0);
  }

  void run(Path dir, Layout layout, Team team, boolean prints) throws Exception {
    System.gc();
    Collectives.sum(team, 0L);
    line.setLength(0); bySite.clear(); stage = "";
    long firstCpu = Rig.cpu(), firstBytes = sent.get();
    began = System.nanoTime();
    stage("fold");
    Tiles tiles = new Tiles(team, layout.own(), layout.starts());
    tiles.along = layout.along();
    BitSet mine = new BitSet();
    for (int t = 0; t < tiles.count(); t++) mine.set(t, tiles.isMine(t));
    try (Pairs share = withHoles(Standing.fold(dir, layout, tiles, mine))) {
      if (size > 1 && System.getProperty("halos") != null) findHalos(share);
      Coder coder = new Coder(layout, tiles, true);
      long[] coded = new long[2];
      Previews previews = new Previews() {
        @Override public void fitted(Pairs kept, List<Pairs> added) {
          stage("code");
          coded[0] = coder.code(kept, (_, _, _) -> true, true);
          stage("measure");
        }
      };
      long seed = Long.getLong("seed", 7);
      try (Sample sample = Sparsifier.sample(share, layout, 0.5, seed, this, previews)) {
        stage("");
        double seconds = (System.nanoTime() - began) / 1e9, cpuSeconds = (Rig.cpu() - firstCpu) / 1e9;
        long digest = Layout.digest(sample.kept());
        if (prints && Boolean.getBoolean("brief")) System.out.printf("%.1f CPU s, %d edges, error %.3f, %d repairs%n", cpuSeconds, sample.kept().count(), sample.error(), sample.repairs());
        else if (prints) System.out.printf("%d/%d: %.1f s, %.1f CPU s, %d MB | %s| %d edges, error %.3f, %d repairs, %d MB coded, digest %x%n", rank, size, seconds, cpuSeconds,
            (sent.get() - firstBytes) / 1000000, line, sample.kept().count(), sample.error(), sample.repairs(), coded[0] / 1000000, digest);
        bySite.values().removeIf(count -> count < 500000);
        bySite.replaceAll((_, count) -> count / 100000);
        if (prints && Boolean.getBoolean("sites")) System.out.println("tenths of a MB: " + bySite);
        if (prints && Boolean.getBoolean("sure")) Coder.studySurePairs(layout, share, sample.kept());
      }
    }
  }

  /** With {@code -Dholes}, every 31st vertex has no pair. */
  static Pairs withHoles(Pairs all) {
    if (!Boolean.getBoolean("holes")) return all;
    return all.replace((index, out) -> {
      try (Tile tile = all.open(index)) {
        while (tile.next()) {
          int[] places = Indices.where(tile.size(), i -> tile.near[i] % 31 != 0 && tile.far[i] % 31 != 0);
          tile.keepInPlace(places.length, places);
          out.add(tile.kind(), tile.size(), tile.near, tile.far, tile.weight);
        }
      }
    });
  }

  /** Both ends of a pair between ranges store it, so each finds the same lists with no message. */
  void findHalos(Pairs share) {
    Tiles tiles = share.tiles();
    byte[] rankOf = new byte[tiles.vertices()], marks = new byte[tiles.vertices()];
    for (int t = 0; t < tiles.count(); t++) Arrays.fill(rankOf, tiles.from(t), tiles.to(t), (byte) tiles.rankOf(t));
    share.pass(tile -> {
      while (tile.next(Tile.ALL & ~Tile.INSIDE))
        for (int i = 0; i < tile.size(); i++) {
          int other = rankOf[tile.far[i]];
          if (other != rank) { marks[tile.near[i]] |= (byte) (1 << other); marks[tile.far[i]] = 1; }
        }
    });
    tiles.wanted = Parallel.map(size, r -> Indices.where(marks.length, v -> rankOf[v] == rank && (marks[v] >> r & 1) != 0)).toArray(int[][]::new);
    tiles.wanting = Parallel.map(size, r -> Indices.where(marks.length, v -> r != rank && rankOf[v] == r && marks[v] != 0)).toArray(int[][]::new);
    int own = tiles.own();
    line.append("halo %d%% of own, %d%% of ghosts; ".formatted(
        100 * Stream.of(tiles.wanting).flatMapToInt(IntStream::of).filter(v -> v < own).count() / own,
        100 * Stream.of(tiles.wanting).flatMapToInt(IntStream::of).filter(v -> v >= own).count() / (tiles.vertices() - own)));
  }

  @Override public void stage(String next) {
    long c = Rig.cpu(), w = System.nanoTime(), b = sent.get();
    if (!stage.isEmpty() && w - wall > 2e7) line.append("%s %.1f/%.1f/%d ".formatted(stage, (w - wall) / 1e9, (c - cpu) / 1e9, (b - bytes) / 1000000));
    stage = next; cpu = c; wall = w; bytes = b;
  }

  Ranges(Path dir, int rank, int size, int port) throws Exception {
    this.rank = rank; this.size = size;
    for (int r = 0; r < size; r++) { out.add(new LinkedBlockingQueue<>()); in.add(new LinkedBlockingQueue<>()); }
    if (size == 1) return;
    char[] password = "prototype".toCharArray();
    KeyStore keys = KeyStore.getInstance(dir.resolve("keys.p12").toFile(), password);
    var managers = KeyManagerFactory.getInstance("PKIX"); managers.init(keys, password);
    var trust = TrustManagerFactory.getInstance("PKIX"); trust.init(keys);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(managers.getKeyManagers(), trust.getTrustManagers(), null);
    InetAddress here = InetAddress.getLoopbackAddress();
    ServerSocket server = tls.getServerSocketFactory().createServerSocket(port + rank, 50, here);
    Thread.ofPlatform().daemon().start(() -> {
      try { while (true) { Socket socket = server.accept(); Thread.ofPlatform().daemon().start(() -> read(socket)); } } catch (IOException e) { throw new UncheckedIOException(e); }
    });
    for (int r = 0; r < size; r++) {
      if (r == rank) continue;
      Socket socket = null;
      while (socket == null) try { socket = tls.getSocketFactory().createSocket(here, port + r); } catch (ConnectException notYet) { Thread.sleep(100); }
      socket.setTcpNoDelay(true);
      var stream = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 14));
      var queue = out.get(r);
      Thread.ofPlatform().daemon().start(() -> {
        try {
          stream.writeInt(rank);
          while (true) {
            if (queue.isEmpty()) stream.flush();
            Message m = queue.take();
            burn(m.body().length);
            stream.writeInt(m.step()); stream.writeInt(m.body().length); stream.write(m.body());
          }
        } catch (IOException | InterruptedException ended) { return; }
      });
    }
  }

  static void burn(int bytes) {
    if (NS_A_BYTE == 0) return;
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    for (long end = threads.getCurrentThreadCpuTime() + (long) (bytes * NS_A_BYTE); threads.getCurrentThreadCpuTime() < end; ) Thread.onSpinWait();
  }

  void read(Socket socket) {
    try {
      var stream = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 14));
      var queue = in.get(stream.readInt());
      while (true) {
        int step = stream.readInt();
        byte[] body = new byte[stream.readInt()];
        stream.readFully(body);
        burn(body.length);
        queue.add(new Message(step, body));
      }
    } catch (IOException ended) { return; }
  }

  @Override public long id() { return 0; }
  @Override public int rank() { return rank; }
  @Override public int size() { return size; }

  @Override public void send(int to, Message message) {
    sent.addAndGet(message.body().length);
    if (Boolean.getBoolean("sites")) bySite.merge(Tiles.site(), (long) message.body().length, Long::sum);
    out.get(to).add(message);
  }

  @Override public Message receive(int from) {
    try {
      return Objects.requireNonNull(in.get(from).poll(300, TimeUnit.SECONDS), "a rank is silent");
    } catch (InterruptedException e) { throw new IllegalStateException(e); }
  }
}
