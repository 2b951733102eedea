package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Payments.Fact;
import org.crosscut.client.ingest.Payments.Naming;
import org.crosscut.client.ingest.Payments.Reach;
import org.crosscut.client.input.PlainLines;
import org.crosscut.ledger.PeerTotals;

/** Some nights of one source at two banks, and what each bank should hold after every step. */
final class Story extends Loading {
  /** {@code stuck} counts the refused steps that no option could get right. */
  static final class Tally {
    int steps;
    int refused;
    int stuck;

    @Override
    public String toString() {
      return "%6d steps, %5.1f%% refused, %5.1f%% with no option that is right"
          .formatted(steps, 100.0 * refused / steps, 100.0 * stuck / steps);
    }
  }

  private static final class Killed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Export(Path path, List<Fact> rows, int night) {}

  private record Backup(Path checkpoint, Map<Integer, Fact> held, int offset) {}

  private final Naming naming;
  private final SplittableRandom random;
  private final Tally tally;
  private final Payments payments;
  private final int nights;
  private final int order;
  private final String declared;
  private final List<Map<Integer, Fact>> held = List.of(new HashMap<>(), new HashMap<>());

  /** By bank: how many of the changes that it sees a feed has posted. */
  private final int[] offsets = new int[2];

  private int night;
  private int keys;

  Story(Naming naming, boolean large, SplittableRandom random, Tally tally) {
    this.naming = naming;
    this.random = random;
    this.tally = tally;
    payments = new Payments(naming, large, random);
    nights = large ? 3 : 9;
    order = random.nextInt(3);
    declared =
        "--minus reversal"
            + (naming == Naming.IDS_BY_DAY ? " --id-scope day" : "")
            + (naming == Naming.CHANGES ? " --row-key transaction_id" : "");
  }

  /** A file each night. If it has ids that are safe to repeat, a feed may post them too. */
  void files(Reach reach) throws IOException {
    boolean fed = naming.hasIds() && naming != Naming.IDS_CORRECTED && random.nextBoolean();
    List<Export> past = new ArrayList<>();
    Backup backup = backUp();
    for (night = 0; night < nights; night++) {
      Export tonight = nextExport(reach);
      past.add(tonight);
      if (fed && random.nextBoolean()) consume(false);
      switch (random.nextInt(nights < 9 ? 2 : 8)) {
        case 0 -> killed(tonight, reach);
        case 1 -> raced(tonight, reach);
        case 2 -> {
          step(tonight, reach);
          step(resorted(past.get(random.nextInt(past.size()))), reach);
        }
        case 3 -> {
          restore(backup);
          step(past.get(random.nextInt(past.size())), reach);
          step(tonight, reach);
        }
        default -> step(tonight, reach);
      }
      if (random.nextInt(3) == 0) backup = backUp();
    }
  }

  /** With ids, a consumer that restarts and batches anew. Without, one that retries by key. */
  void batches() throws IOException {
    feed(false);
  }

  /** A consumer that restarts, batches anew and gives its offsets. */
  void stream() throws IOException {
    feed(true);
  }

  private void feed(boolean withOffsets) throws IOException {
    Backup backup = backUp();
    for (night = 0; night < nights; night++) {
      payments.nextNight();
      if (random.nextInt(4) == 0) restore(backup);
      consume(withOffsets);
      if (random.nextInt(3) == 0) backup = backUp();
    }
  }

  private void consume(boolean withOffsets) {
    steps.append(" feed");
    for (int each = 0; each < 2; each++) {
      int bank = each;
      List<Fact> topic = payments.changes.stream().filter(row -> row.isAt(bank)).toList();
      while (offsets[bank] < topic.size()) {
        boolean restarts = (withOffsets || naming.hasIds()) && random.nextInt(4) == 0;
        int from = Math.max(0, offsets[bank] - (restarts ? random.nextInt(30) : 0));
        int to = Math.min(topic.size(), from + 1 + random.nextInt(Math.max(12, topic.size() / 8)));
        Map<String, String> headers = new HashMap<>();
        if (withOffsets) headers.put("Load", "topic " + from + " " + (to - 1));
        if (naming == Naming.IDS_BY_DAY) headers.put("Profile", "{\"id_scope\": [\"day\"]}");
        if (naming == Naming.CHANGES) headers.put("Profile", "{\"row_key\": \"transaction_id\"}");
        String csv =
            PlainLines.HEADER + naming.columns + "\n" + payments.text(topic.subList(from, to));
        String key = "feed-" + keys++;
        do {
          banks.post(bank, key, csv + "\n", headers);
        } while (random.nextInt(4) == 0);
        topic.subList(from, to).forEach(row -> hold(bank, row));
        offsets[bank] = Math.max(offsets[bank], to);
        tally.steps++;
        checkTotals();
      }
    }
    check();
  }

  private Export nextExport(Reach reach) {
    payments.nextNight();
    return write(payments.sorted(payments.export(reach), order), night);
  }

  private Export resorted(Export export) {
    return write(payments.sorted(export.rows, random.nextInt(3)), export.night);
  }

  private Export write(List<Fact> rows, int ofNight) {
    return new Export(file(naming.columns, payments.text(rows)), rows, ofNight);
  }

  /** The job is killed after some batches. Its file is then exported again, and loaded. */
  private void killed(Export export, Reach reach) {
    steps.append(" kill");
    AtomicInteger left = new AtomicInteger(1 + random.nextInt(nights < 9 ? 4 : 1));
    try {
      step(
          export,
          reach,
          _ -> {
            if (left.decrementAndGet() < 0) throw new Killed();
          });
    } catch (Killed _) {
      Export again = reach == Reach.GROWING && random.nextBoolean() ? nextExport(reach) : export;
      finish(resorted(again), reach);
    }
  }

  /** A second job loads the same rows while the first is about to save. */
  private void raced(Export export, Reach reach) {
    steps.append(" race");
    Export twin = resorted(export);
    AtomicBoolean begun = new AtomicBoolean();
    step(
        export,
        reach,
        _ -> {
          synchronized (begun) {
            if (!begun.getAndSet(true)) finish(twin, reach);
          }
        });
  }

  /** Loads a file of which an unknown part may be saved already. */
  private void finish(Export export, Reach reach) {
    try {
      load(export.path, declared);
    } catch (Failure refusal) {
      load(export.path, declared + " " + advice(reach, refusal));
    }
    hold(export);
    check();
  }

  private void step(Export export, Reach reach) {
    step(export, reach, _ -> {});
  }

  private void step(Export export, Reach reach, IntConsumer beforeSave) {
    steps.append(" file").append(export.night);
    tally.steps++;
    try {
      load(export.path, declared, beforeSave);
    } catch (Failure refusal) {
      if (refusal.getCause() instanceof Killed killed) throw killed;
      tally.refused++;
      check();
      String advice = advice(reach, refusal);
      if (advice.equals("--resume") && !resumingIsRight(export)) {
        tally.stuck++;
        return;
      }
      // Nobody would correct with an export that is out of date.
      if (advice.equals("--correct") && isOutdated(export)) return;
      steps.append(advice);
      load(export.path, declared + " " + advice, beforeSave);
    }
    hold(export);
    check();
  }

  /** What a user who knows the source's habit takes from the refusal. */
  private String advice(Reach reach, Failure refusal) {
    String advice =
        naming.hasIds() ? "--correct" : reach == Reach.NIGHTLY ? "--as-new" : "--resume";
    assertTrue(String.valueOf(refusal.getMessage()).contains(advice), refusal.getMessage());
    return advice;
  }

  /** It is not if the file has a new payment that looks like a saved one which it lacks. */
  private boolean resumingIsRight(Export export) {
    Map<Integer, Fact> inFile = new HashMap<>();
    export.rows.forEach(row -> inFile.put(row.number(), row));
    return held.stream()
        .allMatch(bank -> {
          var lacking =
              bank.values().stream()
                  .filter(row -> !inFile.containsKey(row.number()))
                  .map(payments::line)
                  .collect(Collectors.toSet());
          return export.rows.stream()
              .noneMatch(
                  row -> !bank.containsKey(row.number()) && lacking.contains(payments.line(row)));
        });
  }

  private boolean isOutdated(Export export) {
    return held.stream()
        .anyMatch(bank ->
            export.rows.stream()
                .anyMatch(row -> bank.getOrDefault(row.number(), row).version() > row.version()));
  }

  private void hold(Export export) {
    for (Fact row : export.rows) {
      hold(row.payerBank(), row);
      hold(row.payeeBank(), row);
    }
  }

  private void hold(int bank, Fact row) {
    held.get(bank).merge(row.number(), row, (a, b) -> a.version() > b.version() ? a : b);
  }

  private Backup backUp() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "backup");
    banks.ledger(0).checkpoint(checkpoint);
    return new Backup(checkpoint, Map.copyOf(held.getFirst()), offsets[0]);
  }

  private void restore(Backup backup) {
    steps.append(" restore");
    banks.ledger(0).restore(backup.checkpoint);
    held.getFirst().clear();
    held.getFirst().putAll(backup.held);
    offsets[0] = backup.offset;
    check();
  }

  private Stream<Fact> paid(int bank, boolean owned) {
    return held.get(bank).values().stream()
        .filter(row -> row.paid() && owned == (row.payerBank() == bank));
  }

  private void check() {
    checkTotals();
    for (int bank = 0; bank < 2; bank++) {
      Map<String, BigDecimal> sums =
          paid(bank, true).collect(Collectors.toMap(Fact::pair, Fact::amount, BigDecimal::add));
      sums.values().removeIf(sum -> sum.signum() <= 0);
      sums.replaceAll((_, sum) -> sum.stripTrailingZeros());
      assertTrue(sums.equals(banks.pairs(bank)), "the pairs of bank " + bank);
    }
  }

  private void checkTotals() {
    for (int bank = 0; bank < 2; bank++) {
      List<PeerTotals> totals = banks.totals(bank);
      assertEquals(
          worth(paid(bank, true).count(), paid(bank, true).map(Fact::amount)),
          worth(
              totals.stream().mapToLong(PeerTotals::ownedRows).sum(),
              totals.stream().map(PeerTotals::ownedAmount)),
          "what bank " + bank + " owns");
      long mirrored = totals.stream().mapToLong(PeerTotals::mirroredRows).sum();
      assertTrue(mirrored <= paid(bank, false).count(), "bank " + bank + " has a mirror twice");
      // A mirror refuses nothing, so one that is in doubt is left out unless its owner doubts too.
      if (naming == Naming.PLAIN || naming == Naming.IDS_CORRECTED) continue;
      assertEquals(
          worth(paid(bank, false).count(), paid(bank, false).map(Fact::amount)),
          worth(mirrored, totals.stream().map(PeerTotals::mirroredAmount)),
          "what bank " + bank + " mirrors");
    }
  }

  private static String worth(long rows, Stream<BigDecimal> amounts) {
    return rows + " worth " + amounts.reduce(BigDecimal.ZERO, BigDecimal::add).setScale(2);
  }
}
