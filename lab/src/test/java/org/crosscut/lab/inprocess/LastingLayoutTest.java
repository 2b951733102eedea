package org.crosscut.lab.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.bank.standing.Standing;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.files.ContentName;
import org.crosscut.hub.round.AuditGraph;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Pin;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.Watchlist;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A layout and its tiles outlast a round. Nothing that leaves a bank may show them, or their age.
 */
class LastingLayoutTest extends Rounds {
  private static final String DIVIDED = "crosscut.dividedPairs";
  private static final int ACCOUNTS = 6000;
  private static final Dataset DATA = new Payments(ACCOUNTS, 20L * ACCOUNTS, K, 1).banks(3).build();

  private final List<Bank> banks = new ArrayList<>();

  private final class Bank {
    final int place = banks.size();
    final Ledger ledger = new Ledger(folder.resolve("bank" + place), DATA.bankNames(), place);
    final Intake intake = new Intake(ledger, this::append);
    List<byte[]> layout = List.of();
    long position;

    CompletableFuture<byte[]> append(byte[] entry) {
      return CompletableFuture.completedFuture(ledger.apply(++position, entry));
    }

    LedgerSource source(Snapshot sums) {
      LedgerSource.Bank known =
          new LedgerSource.Bank(
              List.of(0, 1, 2),
              place,
              sums.accounts().size(),
              sums.accounts().numbering(),
              new byte[1]);
      return new LedgerSource(known, Weighting.AMOUNT, sums, sums::namePage);
    }

    void layOut() {
      try (Pin pin = ledger.pin(0)) {
        layout = Layout.make(source(pin.settled()), 2).encode();
      }
    }

    Layout decoded() {
      List<String> names = layout.stream().map(ContentName::of).toList();
      return Layout.decode(names, file -> layout.get(names.indexOf(file)));
    }

    void prepare(String name) throws IOException {
      try (Pin pin = ledger.pin(0)) {
        ShardSource[] leaving = pin.leaving().stream().toArray(ShardSource[]::new);
        var _ =
            Standing.prepare(
                    folder.resolve(name + place),
                    decoded(),
                    0,
                    pin.mark(),
                    source(pin.settled()),
                    leaving)
                .orElseThrow();
      }
    }

    Snapshot cut() {
      position++;
      ledger.cut(position, position, ledger.stamp(), 0, ledger.clocks(System.currentTimeMillis()));
      return ledger.snapshot(position);
    }
  }

  @AfterEach
  void closeBanks() {
    System.clearProperty(DIVIDED);
    banks.forEach(bank -> bank.ledger.close());
  }

  @Test
  void noMessageDependsOnWhenTilesWerePrepared() throws IOException {
    layOutAfterMostPayments();
    for (Bank bank : banks) bank.prepare("early");
    pay(row -> row % 100 == 0, "");
    pay(row -> row % 100 == 50, "-");
    for (Bank bank : banks) bank.prepare("late");
    pay(row -> row % 100 == 1, "");
    pay(row -> row % 200 == 0, "-");
    List<Snapshot> cuts = banks.stream().map(Bank::cut).toList();

    Map<String, ByteBuffer> unprepared = messages(cuts, "never", "read");
    assertTrue(unprepared.equals(messages(cuts, "early", "fold")));
    assertTrue(unprepared.equals(messages(cuts, "late", "fold")));
  }

  @Test
  void twoRoundsOnOneLayoutShareNoOrderOfRowsAndNoCoins() throws IOException {
    layOutAfterMostPayments();
    List<Snapshot> cuts = banks.stream().map(Bank::cut).toList();
    Result first = round(cuts, 1, Progress.NONE).attempt(new Switchboard(), _ -> 1);
    Result second = round(cuts, 2, Progress.NONE).attempt(new Switchboard(), _ -> 1);

    for (int bank = 0; bank < banks.size(); bank++) {
      List<String> before = byRow(first, bank);
      List<String> after = byRow(second, bank);
      Map<String, Integer> rowNow = new HashMap<>();
      after.forEach(account -> rowNow.put(account, rowNow.size()));
      assertEquals(Set.copyOf(before), rowNow.keySet());
      int[] rows = before.stream().mapToInt(rowNow::get).toArray();
      int rising = 0;
      int stayed = 0;
      for (int row = 1; row < rows.length; row++) {
        rising += rows[row] > rows[row - 1] ? 1 : 0;
        stayed += rows[row] == row || rows[row] == rows[row - 1] + 1 ? 1 : 0;
      }
      assertEquals(0.5, (double) rising / rows.length, 0.04, "neighbours that kept their order");
      assertTrue(stayed < 0.04 * rows.length, stayed + " of " + rows.length + " rows");
    }
    Set<String> kept = edges(first);
    long again = edges(second).stream().filter(kept::contains).count();
    assertTrue(again < 0.9 * kept.size(), again + " of " + kept.size() + " edges");
  }

  /** So few payments follow the first night that the hub asks which rings they have touched. */
  @Test
  void twoDistrictsSendAndStoreTheSameOnOneRangeAndOnTwo() {
    System.setProperty(DIVIDED, "1");
    layOutAfterMostPayments();
    banks.forEach(bank -> assertEquals(2, bank.decoded().districts()));
    List<Snapshot> first = banks.stream().map(Bank::cut).toList();
    pay(row -> row % 2000 == 1001, "");
    List<Snapshot> second = banks.stream().map(Bank::cut).toList();

    List<List<Object>> byRanges = new ArrayList<>();
    for (int ranges : new int[] {1, 2}) {
      IntUnaryOperator ranks = site -> site == HUB ? 1 : ranges;
      Result earlier = round(first, 1, Progress.NONE).attempt(new Switchboard(), ranks);
      Switchboard links = new Switchboard();
      Result later = round(second, 2, Progress.NONE).after(earlier).attempt(links, ranks);
      Map<String, ByteBuffer> sent = bodies(links, _ -> true);
      assertTrue(sent.containsKey("0>" + HUB + " " + Watchlist.PROBE_TOPIC));
      assertTrue(sent.containsKey("0>" + HUB + " " + EarlierLabels.TOPIC + "/0"));
      byRanges.add(
          List.of(
              sent,
              later.banks().stream()
                  .flatMap(bank -> bank.labelTable().stream().map(ByteBuffer::wrap))
                  .toList()));
    }
    assertTrue(byRanges.getFirst().equals(byRanges.getLast()));
  }

  /** A few accounts, and one payment in 50, come only later. */
  private void layOutAfterMostPayments() {
    while (banks.size() < DATA.banks()) banks.add(new Bank());
    pay(row -> row % 100 > 1, "");
    banks.forEach(Bank::layOut);
  }

  /** Rows go by their numbers, but all those of every 101st account by 0 or 1. */
  private void pay(IntPredicate rows, String sign) {
    List<StringBuilder> batches =
        banks.stream()
            .map(_ -> new StringBuilder("from_bank,from_account,to_bank,to_account,amount\n"))
            .toList();
    int[] next = {0};
    for (int chunk = 0; chunk < DATA.chunks(); chunk++) {
      DATA.transfers(
          chunk,
          (payer, payee, amount) -> {
            int row = next[0]++;
            if (!rows.test(payer % 101 == 0 || payee % 101 == 0 ? row % 2 : row)) return;
            String line =
                String.join(
                    ",",
                    DATA.bankNames().get(DATA.bank(payer)),
                    Dataset.accountName(payer),
                    DATA.bankNames().get(DATA.bank(payee)),
                    Dataset.accountName(payee),
                    sign + Math.ceil(amount) + "\n");
            IntStream.of(DATA.bank(payer), DATA.bank(payee))
                .distinct()
                .forEach(bank -> batches.get(bank).append(line));
          });
    }
    for (Bank bank : banks) {
      bank.intake.submit("at " + bank.position, batches.get(bank.place).toString().getBytes(UTF_8));
    }
  }

  private InProcessRound round(List<Snapshot> cuts, long number, Progress banksProgress) {
    return new InProcessRound(
            spec(DATA, number, 1), cuts, site -> site < HUB ? banksProgress : Progress.NONE)
        .onLayouts(bank -> banks.get(bank).layout);
  }

  private Map<String, ByteBuffer> messages(List<Snapshot> cuts, String prepared, String way) {
    List<String> stages = new CopyOnWriteArrayList<>();
    Switchboard links = new Switchboard();
    round(cuts, 1, stages::add)
        .folding(
            bank -> Standing.atVoter(folder.resolve(prepared + bank), cuts.get(bank)::tailSince))
        .attempt(links, _ -> 1);
    assertEquals(
        List.of(way, way, way),
        stages.stream().filter(Set.of("read", "fold", "rows")::contains).toList());
    return bodies(links, _ -> true);
  }

  private static List<String> byRow(Result result, int bank) {
    String csv = new String(result.banks().get(bank).pseudonymsCsv(), UTF_8);
    return csv.lines().skip(1).map(line -> line.split(",")[1]).toList();
  }

  /** The sample, by the accounts' names. */
  private static Set<String> edges(Result result) throws IOException {
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    AuditGraph.writeCsv(Objects.requireNonNull(result.hub().auditGraph()), csv);
    List<List<String>> names = IntStream.range(0, HUB).mapToObj(b -> byRow(result, b)).toList();
    Set<String> edges = new HashSet<>();
    for (String line : csv.toString(UTF_8).lines().skip(1).toList()) {
      String[] cells = line.split(",");
      String one = names.get(DATA.bankNames().indexOf(cells[0])).get(Integer.parseInt(cells[1]));
      String other = names.get(DATA.bankNames().indexOf(cells[2])).get(Integer.parseInt(cells[3]));
      edges.add(one.compareTo(other) < 0 ? one + " " + other : other + " " + one);
    }
    return edges;
  }
}
