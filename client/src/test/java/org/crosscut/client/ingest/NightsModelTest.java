package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.crosscut.base.files.Disk;
import org.crosscut.client.ingest.Payments.Naming;
import org.crosscut.client.ingest.Payments.Reach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends true payments night after night, as files, batches and streams, with corrections, change
 * events, kills, races and restores. After each step the banks hold exactly the truth, or the step
 * was refused and saved nothing. {@code -Dseeds=N} tells more stories.
 */
class NightsModelTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1);

  @TempDir Path folder;

  private final Map<String, Story.Tally> tallies = new TreeMap<>();

  @Test
  void banksHoldExactlyTheTruthOrNothingWasSaved() {
    List<Executable> stories = new ArrayList<>();
    for (int each = 0; each < SEEDS; each++) {
      int seed = each;
      for (Naming naming : Naming.values()) {
        for (Reach reach : Reach.values()) {
          String habit = naming + " " + reach;
          boolean large = seed % 10 == 0 && (seed / 10 + naming.ordinal()) % 4 == reach.ordinal();
          stories.add(() -> tell(habit, naming, large, seed, story -> story.files(reach)));
        }
        if (naming != Naming.IDS_CORRECTED) {
          stories.add(() -> tell(naming + " batches", naming, false, seed, Story::batches));
          stories.add(() -> tell(naming + " stream", naming, false, seed, Story::stream));
        }
      }
    }
    assertAll(stories);

    tallies.forEach((habit, tally) -> System.out.printf("%-24s %s%n", habit, tally));
    tallies.forEach((habit, tally) -> {
      boolean mayDoubt = habit.matches("(PLAIN|DAYS|IDS_CORRECTED) [A-Z]+");
      if (!mayDoubt || habit.equals("DAYS GROWING")) assertEquals(0, tally.refused, habit);
      if (!habit.matches("PLAIN (ROLLING|BOUNDARY)")) assertEquals(0, tally.stuck, habit);
    });
  }

  @Test
  void aJobSavesEachPaymentOnceWhateverItsOptions() {
    List<Executable> stories = new ArrayList<>();
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      for (JobStory.Columns columns : JobStory.Columns.values()) {
        for (JobStory.LoadIds loadIds : JobStory.LoadIds.values()) {
          String title = columns + " " + loadIds + ", seed " + seed;
          SplittableRandom random = new SplittableRandom(title.hashCode());
          JobStory story = new JobStory(columns, loadIds, seed % 2 == 0, seed % 4 < 2, random);
          stories.add(() -> tell(title, story, JobStory::run));
        }
      }
    }
    assertAll(stories);
  }

  @ParameterizedTest
  @EnumSource
  void aJobsNightsMayComeAsBatchesOrAsAStream(JobStory.Columns columns) throws IOException {
    for (int seed = 0; seed < 8 * SEEDS; seed++) {
      boolean withOffsets = seed % 2 == 0;
      JobStory story =
          new JobStory(
              columns, JobStory.LoadIds.NONE, false, false, new SplittableRandom(seed / 2));
      tell("seed " + seed, story, job -> job.runAsFeed(withOffsets));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --id-scope day", " --id-scope account", " --id-scope source"})
  void aJobWithIdsMayHaveAnyScopeSourceAndCorrect(String scope) throws IOException {
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed + scope.hashCode());
      JobStory.LoadIds loadIds = JobStory.LoadIds.values()[random.nextInt(3)];
      JobStory story =
          new JobStory(
              JobStory.Columns.IDS, loadIds, random.nextBoolean(), random.nextBoolean(), random);
      story.options =
          scope + (seed % 2 == 0 ? " --correct" : "") + (seed % 4 < 2 ? " --source s" : "");
      tell("seed " + seed, story, JobStory::run);
    }
  }

  private interface Plot<S> {
    void tell(S story) throws IOException;
  }

  private void tell(String habit, Naming naming, boolean large, int seed, Plot<Story> plot)
      throws IOException {
    Story story =
        new Story(
            naming,
            large,
            new SplittableRandom(1000L * seed + habit.hashCode()),
            tallies.computeIfAbsent(habit, _ -> new Story.Tally()));
    tell(habit + ", seed " + seed, story, plot);
  }

  private <S extends Loading> void tell(String title, S story, Plot<S> plot) throws IOException {
    story.folder = Files.createTempDirectory(folder, "story");
    story.start();
    try {
      plot.tell(story);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(title + ":" + story.steps + ": " + e, e);
    } finally {
      story.stop();
      Disk.deleteTree(story.folder);
    }
  }
}
