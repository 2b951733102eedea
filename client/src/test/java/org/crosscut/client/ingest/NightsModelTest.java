package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Exports.Columns;
import org.crosscut.client.ingest.Exports.Payment;
import org.crosscut.client.ingest.Exports.Reach;
import org.crosscut.client.input.InputOptions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Exports a true list of transfers night after night, with killed and simultaneous runs and with
 * restores. After each step the banks have exactly the truth, or the step was refused and saved
 * nothing, and one of the refusal's ways on leads to the truth. {@code -Dseeds=N} runs more.
 */
class NightsModelTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2);
  private static final int NIGHTS = 9;

  @TempDir Path folder;

  /** By habit: steps, and those that were refused. */
  private final Map<String, int[]> tallies = new TreeMap<>();

  @Test
  void banksHaveExactlyTheTruthOrTheStepIsRefusedWithAdviceThatWorks() {
    List<Executable> stories = new ArrayList<>();
    for (Columns columns : Columns.values()) {
      for (Reach reach : Reach.values()) {
        IntStream.range(0, SEEDS).forEach(seed -> stories.add(() -> tell(columns, reach, seed)));
      }
    }
    assertAll(stories);
    tallies.forEach((habit, tally) ->
        System.out.printf(
            "%-28s %6d steps, %5.1f%% refused%n", habit, tally[0], 100.0 * tally[1] / tally[0]));
    for (Reach reach : Reach.values()) {
      int[] tally = tallies.getOrDefault(Columns.DAY_AND_REFERENCE + " " + reach, new int[2]);
      assertTrue(10 * tally[1] < tally[0], "files with dates and references are seldom in doubt");
    }
  }

  @Test
  void anOlderExportKnowsARowWhoseDateWasMovedSince() {
    assertAll(
        () -> tell(Columns.DAY, Reach.GROWING, 12), () -> tell(Columns.TIME, Reach.GROWING, 15));
  }

  private void tell(Columns columns, Reach reach, int seed) throws IOException {
    Path own = Files.createTempDirectory(folder, "story");
    var random = new SplittableRandom(1000L * seed + 10L * columns.ordinal() + reach.ordinal());
    try (LocalBanks banks = new LocalBanks(own)) {
      new Story(banks, own, new Exports(reach, columns, random), random, "seed " + seed).run();
    }
  }

  private record Export(Path path, String text, List<Payment> rows, InputOptions options) {}

  private final class Story {
    final LocalBanks banks;
    final Path folder;
    final Exports exports;
    final SplittableRandom random;
    final String habit;
    final List<Set<Payment>> has = List.of(new HashSet<>(), new HashSet<>());
    String place;

    Story(LocalBanks banks, Path folder, Exports exports, SplittableRandom random, String seed) {
      this.banks = banks;
      this.folder = folder;
      this.exports = exports;
      this.random = random;
      habit = exports.columns + " " + exports.reach;
      place = habit + ", " + seed + ":";
    }

    void run() throws IOException {
      List<Export> past = new ArrayList<>();
      LocalBanks.Backup backup = banks.backUp(0);
      Set<Payment> backedUp = Set.of();
      for (int night = 0; night < NIGHTS; night++) {
        Export tonight = export(night);
        past.add(tonight);
        place += " night " + night;
        switch (random.nextInt(8)) {
          case 0 -> kill(tonight);
          case 1 -> race(tonight, export(NIGHTS + night));
          case 2 -> {
            step(tonight);
            step(past.get(random.nextInt(past.size())));
          }
          case 3 -> {
            place += " restore";
            banks.restore(backup);
            has.getFirst().retainAll(backedUp);
            has.getFirst().addAll(backedUp);
            step(past.get(random.nextInt(past.size())));
            step(tonight);
          }
          default -> step(tonight);
        }
        sendCorrections(tonight, night);
        if (random.nextInt(3) == 0) {
          backup = banks.backUp(0);
          backedUp = Set.copyOf(has.getFirst());
        }
      }
    }

    Export export(int number) {
      List<Payment> rows = exports.nextNight();
      Path path = folder.resolve(exports.samePath ? "all.csv" : "night" + number + ".csv");
      InputOptions options =
          exports.inDollars ? LocalBanks.atRate("0.9" + number) : InputOptions.DEFAULT;
      return new Export(path, exports.text(rows), rows, options);
    }

    /** A saved row under its day and reference, with one field changed, is never just added. */
    void sendCorrections(Export export, int night) throws IOException {
      int day = export.rows.stream().mapToInt(row -> row.night).max().orElseThrow();
      Optional<Payment> saved =
          export.rows.stream()
              .filter(row -> row.night == day && row.day == day && !row.isOrder())
              .filter(has.getLast()::contains)
              .findFirst();
      if (saved.isEmpty() || !exports.columns.hasDaysAndReferences()) {
        return;
      }
      String text = exports.text(List.of(saved.get()));
      String[] field = {",p(?=\\d)", ",q(?=\\d)", ",(?=\\d+\\.\\d\\d,)"};
      Path path = folder.resolve("correction.csv");
      Files.writeString(path, text.replaceFirst(field[night % field.length], "$01"));
      assertThrows(
          Failure.class, () -> banks.ingest(path, export.options, "", Doubts.SAVED), place);
      assertHeld(null);
    }

    /** One bank never gets its rows. Half the time nobody runs the job again. */
    void kill(Export export) throws IOException {
      place += " kill";
      int victim = random.nextInt(2);
      LocalBanks.Backup before = banks.backUp(victim);
      Set<Payment> had = Set.copyOf(has.get(victim));
      step(export);
      banks.restore(before);
      has.get(victim).retainAll(had);
      if (random.nextBoolean()) {
        step(export);
      }
    }

    /** The next night's run does all its work after this one has compared, and before it saves. */
    void race(Export slow, Export quick) throws IOException {
      place += " race";
      Files.writeString(slow.path, slow.text);
      Gate gate = new Gate();
      try {
        banks.ingest(slow.path, slow.options, "", Doubts.REFUSE, _ -> gate.pass(() -> step(quick)));
        assertHeld(slow);
        learn(slow);
        tally(false);
      } catch (Failure refused) {
        assertHeld(null);
        step(slow);
      }
    }

    void step(Export export) throws IOException {
      Files.writeString(export.path, export.text);
      try {
        banks.ingest(export.path, export.options, "", Doubts.REFUSE);
        tally(false);
      } catch (Failure refused) {
        tally(true);
        assertHeld(null);
        assertTrue(String.valueOf(refused.getMessage()).contains("--as-new"), refused.getMessage());
        if (!resumesToTheTruth(export, refused) && !leadsToTheTruth(export, Doubts.NEW)) {
          leaveOutByHand(export);
        }
      }
      assertHeld(export);
      learn(export);
    }

    /** With dates, a job may resume by habit: that is refused again, or it loses no payment. */
    boolean resumesToTheTruth(Export export, Failure refusal) throws IOException {
      if (String.valueOf(refusal.getMessage()).contains("--resume")) {
        return leadsToTheTruth(export, Doubts.SAVED);
      }
      try {
        return leadsToTheTruth(export, Doubts.SAVED);
      } catch (Failure again) {
        assertHeld(null);
        return false;
      }
    }

    /** The user knows which the rows are; the test finds out by trying. */
    boolean leadsToTheTruth(Export export, Doubts answer) throws IOException {
      List<LocalBanks.Backup> before = List.of(banks.backUp(0), banks.backUp(1));
      banks.ingest(export.path, export.options, "", answer);
      boolean right = expected(export).equals(held());
      if (answer == Doubts.SAVED && exports.columns.hasDates()) {
        for (int bank = 0; bank < 2; bank++) {
          List<String> lacking = new ArrayList<>(expected(export).get(bank));
          lacking.removeIf(new ArrayList<>(banks.rows(bank))::remove);
          lacking.removeIf(row -> row.contains(",q"));
          assertEquals(List.of(), lacking, place + ": orders that --resume left out");
        }
      }
      if (!right) {
        before.forEach(banks::restore);
      }
      return right;
    }

    void leaveOutByHand(Export export) throws IOException {
      Path own = Files.createTempDirectory(folder, "by-hand");
      for (int bank = 0; bank < 2; bank++) {
        int at = bank;
        List<Payment> rows =
            export.rows.stream().filter(row -> row.isAt(at) && !has.get(at).contains(row)).toList();
        Path file = own.resolve(LocalBanks.NAMES.get(bank) + ".csv");
        banks.ingest(Files.writeString(file, exports.text(rows)), export.options, "", Doubts.NEW);
      }
    }

    void learn(Export export) {
      for (int bank = 0; bank < 2; bank++) {
        int at = bank;
        export.rows.stream().filter(row -> row.isAt(at)).forEach(has.get(bank)::add);
      }
    }

    List<List<String>> expected(@Nullable Export export) {
      List<List<String>> rows = new ArrayList<>();
      for (int bank = 0; bank < 2; bank++) {
        int at = bank;
        Set<Payment> all = new HashSet<>(has.get(bank));
        all.addAll(export == null ? List.of() : export.rows);
        rows.add(all.stream().filter(row -> row.isAt(at)).map(row -> row.ends).sorted().toList());
      }
      return rows;
    }

    /** That the banks have what they had, and the export's rows if there is one. */
    void assertHeld(@Nullable Export export) {
      for (int bank = 0; bank < 2; bank++) {
        List<String> extra = new ArrayList<>(banks.rows(bank));
        List<String> lacking = new ArrayList<>(expected(export).get(bank));
        lacking.removeIf(extra::remove);
        assertEquals(
            "lacks [], and has too many of []",
            "lacks %s, and has too many of %s".formatted(lacking, extra),
            place);
      }
    }

    List<List<String>> held() {
      return List.of(banks.rows(0), banks.rows(1));
    }

    void tally(boolean refused) {
      int[] tally = tallies.computeIfAbsent(habit, _ -> new int[2]);
      tally[0]++;
      tally[1] += refused ? 1 : 0;
    }
  }

  /** The first thread to come does something, and the others wait for that. */
  private static final class Gate {
    interface Chore {
      void run() throws IOException;
    }

    private boolean open;

    synchronized void pass(Chore chore) {
      try {
        if (!open) {
          open = true;
          chore.run();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
