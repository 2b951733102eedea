package org.crosscut.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Clocks;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Payees;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.Stamp;
import org.crosscut.ledger.Terms;
import org.crosscut.ledger.Watermark;

/** What bank "a" of three says of its totals, graph and keys, as sorted lines. */
final class Facts {
  static final List<String> BANKS = List.of("a", "b", "c");

  private static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";
  private static final long AFTER_ALL = 1000;
  private static final int[] WINDOW_DAYS = {10_000, 2};

  private final List<String> lines = new ArrayList<>();

  private Facts() {}

  /** It makes two cuts, and then sends each batch again. */
  static List<String> of(Ledger ledger, Path history) throws IOException {
    Facts facts = new Facts();
    for (PeerTotals peer : ledger.totals()) {
      Payees paid = ledger.payees(peer.bank());
      facts.add(
          "bank",
          peer.bank(),
          peer.ownedRows(),
          peer.ownedAmount(),
          peer.mirroredRows(),
          peer.mirroredAmount(),
          paid.owned(),
          paid.mirrored());
    }
    facts.add("currency", ledger.currency());
    Watermark mark = ledger.watermark();
    facts.add("watermark", mark.rows(), mark.position(), mark.keyDigest(), ledger.holds(mark));
    long date = Long.parseLong(Files.readString(history.resolve("date")));
    for (int cut = 0; cut < WINDOW_DAYS.length; cut++) {
      long next = AFTER_ALL + cut;
      ledger.cut(next, next, Stamp.at(date), WINDOW_DAYS[cut], new Clocks(date, 0));
      facts.addGraph("window " + WINDOW_DAYS[cut] + ":", ledger.snapshot(next));
    }
    facts.addKeys(ledger, Files.readAllLines(history.resolve("batches")));
    return facts.lines.stream().sorted().toList();
  }

  /** In the order of their numbers, once {@link #of} has cut. */
  static List<String> accounts(Ledger ledger) {
    Accounts accounts = ledger.snapshot(AFTER_ALL).accounts();
    return IntStream.range(0, accounts.size()).mapToObj(id -> name(accounts, id)).toList();
  }

  private void addGraph(String window, Snapshot cut) {
    add(window, cut.transfers(), cut.amount());
    Accounts known = cut.accounts();
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      EdgeList sums = Shards.decode(cut.shard(shard), Weighting.AMOUNT);
      EdgeList counts = Shards.decode(cut.shard(shard), Weighting.COUNT);
      for (int edge = 0; edge < sums.size(); edge++) {
        String pair = name(known, sums.from()[edge]) + ">" + name(known, sums.to()[edge]);
        add(window, pair, sums.weight()[edge], counts.weight()[edge]);
      }
      for (Shards.Received paid : Shards.mirroredTo(cut.mirrors(shard), Shards.Wanted.ALL)) {
        add(
            window,
            BANKS.get(paid.bank()) + ">" + name(known, paid.account()),
            paid.sum().amount());
      }
    }
  }

  static Intake intakeOf(Ledger ledger) {
    AtomicLong position = new AtomicLong(2 * AFTER_ALL);
    return new Intake(
        ledger,
        entry ->
            CompletableFuture.completedFuture(ledger.apply(position.incrementAndGet(), entry)));
  }

  private void addKeys(Ledger ledger, List<String> batches) {
    Intake intake = intakeOf(ledger);
    for (String batch : batches) {
      String[] keyAndRows = batch.split(" ", 2);
      byte[] csv = (HEADER + keyAndRows[1].replace(';', '\n')).getBytes(UTF_8);
      try {
        Receipt reply = intake.submit(keyAndRows[0], csv, Terms.NONE);
        if (reply.replayed()) {
          add("key", keyAndRows[0], reply.position(), reply.owned(), reply.mirrored());
        }
      } catch (Refused _) {
        add("key", keyAndRows[0], "conflict");
      }
    }
  }

  private void add(Object... words) {
    lines.add(
        Arrays.stream(words)
            .map(word ->
                word instanceof BigDecimal amount
                    ? amount.stripTrailingZeros().toPlainString()
                    : word.toString())
            .collect(Collectors.joining(" ")));
  }

  private static String name(Accounts accounts, int id) {
    return BANKS.get(accounts.bank(id)) + ":" + new String(accounts.name(id), UTF_8);
  }
}
