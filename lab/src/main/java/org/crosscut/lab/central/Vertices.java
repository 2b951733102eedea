package org.crosscut.lab.central;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;

/** The accounts that have an edge, numbered by bank and then by id. */
public final class Vertices {
  public static final int ABSENT = -1;

  private final List<String> banks;
  private final List<String[]> sortedNames;
  private final List<Object2IntOpenHashMap<String>> byName;
  private final Partition ranges;

  Vertices(List<String> banks, List<String[]> sortedNames) {
    this.banks = banks;
    this.sortedNames = sortedNames;
    int[] starts = new int[banks.size() + 1];
    for (int bank = 0; bank < banks.size(); bank++) {
      starts[bank + 1] = starts[bank] + sortedNames.get(bank).length;
    }
    ranges = new Partition(starts);
    byName =
        Parallel.map(
            banks.size(),
            bank -> {
              int[] ids = new int[ranges.count(bank)];
              Arrays.setAll(ids, index -> starts[bank] + index);
              return new Object2IntOpenHashMap<>(sortedNames.get(bank), ids);
            });
  }

  public int count() {
    return ranges.total();
  }

  public List<String> banks() {
    return banks;
  }

  public int bank(int vertex) {
    return ranges.owner(vertex);
  }

  public String account(int vertex) {
    int bank = bank(vertex);
    return sortedNames.get(bank)[vertex - ranges.first(bank)];
  }

  /** The account's number, or {@link #ABSENT}. */
  public int find(String bank, String account) {
    int index = banks.indexOf(bank);
    return index < 0 ? ABSENT : find(index, account);
  }

  int find(int bank, String account) {
    return byName.get(bank).getOrDefault(account, ABSENT);
  }
}
