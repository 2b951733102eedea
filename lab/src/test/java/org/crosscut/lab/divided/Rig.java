package org.crosscut.lab.divided;

import static java.nio.charset.StandardCharsets.UTF_8;
import java.io.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import org.crosscut.base.*;
import org.crosscut.bsp.*;
import org.crosscut.bank.flows.*;
import org.crosscut.bank.round.*;
import org.crosscut.lab.generate.*;
import org.crosscut.ledger.*;
import org.crosscut.node.inprocess.*;
import org.crosscut.protocol.*;
import org.crosscut.protocol.wire.*;
import org.crosscut.protocol.outcome.Outcome;

/**
 * Prototype rig. {@code load} fills nine ledgers, {@code record} runs a round and tapes what the
 * first bank hears, {@code round} and {@code flows} replay that bank alone, and {@code
 * dump} writes its share for the other prototypes.
 */
public class Rig {
  static final List<String> BANKS = IntStream.range(0, 9).mapToObj(b -> "bank" + b).toList();
  static long cpu() { return ((com.sun.management.OperatingSystemMXBean) java.lang.management.ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime(); }
  public static void main(String[] a) throws Exception {
    Path dir = Path.of(a[1]);
    switch (a[0]) {
      case "load" -> load(dir, Integer.parseInt(a[2]), Integer.parseInt(a[3]), Double.parseDouble(a[4]));
      case "record" -> record(dir, Integer.parseInt(a[2]));
      default -> replay(dir, Integer.parseInt(a[2]), a[0], Integer.parseInt(a[3]));
    }
    System.exit(0);
  }
  static void load(Path dir, int accounts, int k, double share) throws Exception {
    Dataset all = new Payments(accounts, 15L * accounts, k, 1).banks(9).mixing(.15).away(.07).processors(4).scattered()
        .mixing(Double.parseDouble(System.getProperty("mixing", ".15")))
        .market(new Market(0, Double.parseDouble(System.getProperty("freeChoice", "0")), 0, 0, 0)).firstBank(share).build();
    List<Ledger> ledgers = new ArrayList<>(); List<Intake> intakes = new ArrayList<>();
    for (int b = 0; b < 9; b++) {
      Ledger l = new Ledger(dir.resolve("work" + b), BANKS, b); long[] pos = {0};
      ledgers.add(l);
      intakes.add(new Intake(l, e -> { synchronized (pos) { return CompletableFuture.completedFuture(l.apply(++pos[0], e)); } }));
    }
    try (var pool = Executors.newFixedThreadPool(Parallel.threads())) {
      for (int day = 0; day < 28; day++) {
        Dataset d = all.part(day, 28); LocalDate date = LocalDate.of(2026, 12, 13).plusDays(day);
        List<Future<?>> fs = new ArrayList<>();
        for (int c = 0; c < d.chunks(); c++) { int chunk = c;
          fs.add(pool.submit(() -> {
            Batches bs = new Batches(d, AccountIds.IBAN, IntStream.range(0, 9).toArray(), new Batches.Further(date, null));
            d.transfers(chunk, bs);
            for (var b : bs.take()) if (b.rows() > 0) intakes.get(b.bank()).submit(date + "/" + chunk, b.csv());
          }));
        }
        for (var f : fs) f.get();
        System.out.println(day + " " + LocalTime.now() + " cpu " + cpu() / 1e9);
      }
    }
    for (int b = 0; b < 9; b++) {
      Path p = Files.createDirectories(dir.resolve("ledger" + b));
      try (var c = ledgers.get(b).prepareCheckpoint(p)) { ledgers.get(b).checkpoint(p); }
      ledgers.get(b).close();
    }
  }
  static Snapshot open(Path dir, int b) throws IOException {
    Ledger l = new Ledger(Files.createTempDirectory(dir, "work"), BANKS, b);
    l.restore(dir.resolve("ledger" + b));
    l.cut(1, 1 << 30, l.stamp(), 0, l.clocks(System.currentTimeMillis()));
    return l.snapshot(1);
  }
  static RoundSpec spec(int n, int k) { return new RoundSpec(n, k, 0.5, 1, Method.MULTILEVEL, BANKS, false, Weighting.AMOUNT); }
  static void record(Path dir, int k) throws Exception {
    List<Snapshot> cuts = new ArrayList<>();
    for (int b = 0; b < 9; b++) cuts.add(open(dir, b));
    Switchboard links = new Switchboard();
    // The prototypes need only what comes before the first draw.
    Progress stop = name -> { if (name.equals("draw") && Boolean.getBoolean("short")) throw new Aborted("enough"); };
    try {
      new InProcessRound(spec(1, k), cuts, s -> s == 0 ? stop : Progress.NONE).attempt(links, _ -> 1);
    } catch (Aborted enough) { System.out.println(enough); }
    try (var out = new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(dir.resolve("tape"))))) {
      HashMap<String, byte[]> in = new HashMap<>(); HashMap<String, Integer> sent = new HashMap<>();
      for (var m : links.messages()) { if (m.to() == 0) in.put(m.from() + " " + m.topic(), m.body()); if (m.from() == 0) sent.put(m.to() + " " + m.topic(), Arrays.hashCode(m.body())); }
      out.writeObject(in); out.writeObject(sent);
    }
  }
  static class Clock implements Progress {
    String name = "start"; long cpu = cpu(), wall = System.nanoTime(); StringBuilder all = new StringBuilder();
    public synchronized void stage(String next) {
      long c = cpu(), w = System.nanoTime();
      if (c - cpu > 5e7) System.out.printf("%s %.1f/%.1f; ", name, (w - wall) / 1e9, (c - cpu) / 1e9);
      name = next; cpu = c; wall = w;
    }
  }
  @SuppressWarnings("unchecked")
  static void replay(Path dir, int k, String what, int runs) throws Exception {
    Snapshot cut = open(dir, 0);
    System.out.println(cut.accounts().size() + " ids, pairs " + cut.pairs());
    var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(dir.resolve("tape"))));
    var heard = (Map<String, byte[]>) in.readObject(); var sent = (Map<String, Integer>) in.readObject();
    RoundSpec spec = spec(1, k); byte[] secret = "bank0".getBytes(UTF_8);
    for (int run = 0; run < runs; run++) {
      Set<String> differs = new ConcurrentSkipListSet<>();
      Courier courier = new Courier() {
        public void send(int site, String topic, byte[] body) { if (!Objects.equals(sent.get(site + " " + topic), Arrays.hashCode(body))) differs.add(topic.split("[/+]")[0]); }
        public byte[] receive(int site, String topic) { return Objects.requireNonNull(heard.get(site + " " + topic), topic); }
      };
      Map<String, byte[]> stored = new ConcurrentHashMap<>();
      LocalVoters voters = new LocalVoters(cut, null, stored);
      Brief brief = Brief.of(spec, cut, secret, null, List.of());
      FlowBrief fb = FlowBrief.of(spec, cut, secret, FlowFile.Past.NONE, List.of());
      Clock clock = new Clock();
      if (what.equals("dump")) { ShareDump.write(new BankRound(spec, 0), courier, brief, voters, clock, dir); return; }
      if (!what.equals("flows")) new BankRound(spec, 0).run(Team.SOLO, courier, brief, voters, clock);
      clock.stage("flows");
      if (!what.equals("round")) try (FlowSearch s = new FlowSearch(spec, 0, 0, fb, courier, voters, Progress.NONE)) { s.await(); }
      clock.stage("");
      System.out.println(" differs " + differs + " stored " + new TreeSet<>(stored.keySet()).hashCode());
    }
  }
}
