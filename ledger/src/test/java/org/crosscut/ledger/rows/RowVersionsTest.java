package org.crosscut.ledger.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Seeded histories of three rows with one id. A row's names are its number and a few above. */
class RowVersionsTest {
  private static final int SEEDS = 5000;
  private static final int NAMES_OF_A_ROW = 3;

  private record Image(boolean isOld, int name, long version) {
    void addTo(RowVersions<Integer, Integer> versions) {
      if (isOld) {
        versions.addOld(name, version, "", name);
      } else {
        versions.addNew(name, version, "");
      }
    }
  }

  @Test
  void everyRenameIsFoundThoughOtherUpdatesKeepTheirVersions() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      int[] names = {0, NAMES_OF_A_ROW, 2 * NAMES_OF_A_ROW};
      int[] at = random.ints(names.length, 1, 5).toArray();
      List<Image> images = new ArrayList<>();
      Set<Integer> gone = new HashSet<>();
      for (int updates = 1 + random.nextInt(8); updates > 0; updates--) {
        int row = random.nextInt(names.length);
        images.add(new Image(true, names[row], at[row]));
        gone.add(names[row]);
        if (random.nextBoolean()) {
          at[row] += 1 + random.nextInt(2);
          names[row] = row * NAMES_OF_A_ROW + random.nextInt(NAMES_OF_A_ROW);
        }
        images.add(new Image(false, names[row], at[row]));
        gone.remove(names[row]);
      }
      RowVersions<Integer, Integer> versions = new RowVersions<>();
      images.forEach(image -> image.addTo(versions));
      assertEquals(gone, Set.copyOf(versions.takeRenamed()), images::toString);
    }
  }

  @Test
  void wholeCommitsShowNoRenameInAnyOrderAndHoweverOftenTheyCome() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      List<Image> images = new ArrayList<>();
      for (int commit = 1; commit <= 4; commit++) {
        int name = random.nextInt(3);
        for (int times = 1 + random.nextInt(2); times > 0; times--)
          images.addAll(List.of(new Image(true, name, commit), new Image(false, name, commit)));
      }
      if (random.nextBoolean()) images.add(images.get(random.nextInt(images.size())));
      Collections.shuffle(images, random);
      RowVersions<Integer, Integer> versions = new RowVersions<>();
      images.forEach(image -> image.addTo(versions));
      assertEquals(List.of(), versions.takeRenamed(), images::toString);
    }
  }
}
