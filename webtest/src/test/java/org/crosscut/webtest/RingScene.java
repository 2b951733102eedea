package org.crosscut.webtest;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Weighting;
import org.crosscut.client.Reporter;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.site.NodeConfig.Policy;

/** Banks that keep three clusterings of a shop, and of whichever rings each night is given. */
final class RingScene extends Consortium {
  private static final List<String> FIRST = List.of("north", "south", "west");
  private static final ClusterSpec SMALL = ClusterSpec.of(FIRST, 1);
  private static final ClusterSpec SPEC =
      new ClusterSpec(
          FIRST,
          SMALL.bank(),
          SMALL.hub(),
          0,
          false,
          false,
          new Policy(3, Weighting.AMOUNT, null, null),
          true,
          Set.of());

  private final List<String> banks = new ArrayList<>(FIRST);
  private Set<String> pairs = Set.of();
  private int batches;
  private int accounts;

  RingScene() {
    this(false);
  }

  RingScene(boolean holdsNorth) {
    super(SPEC);
    if (holdsNorth) holdAtOldestLevel("north", SPEC);
    pay(IntStream.range(0, 150).mapToObj("south,buyer%d,south,grocer,10"::formatted).toList());
  }

  /** New ones at the present banks in turn, each as "bank,id". */
  List<String> accounts(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> banks.get(n % banks.size()) + ",a" + accounts++)
        .toList();
  }

  void admit(String bank) {
    cluster().admit(bank, Reporter.SILENT);
    banks.add(bank);
  }

  void leave(String bank) {
    cluster().leave(bank, Reporter.SILENT);
    banks.remove(bank);
  }

  /** Each ring's accounts all pay each other, and any other ring's payments are reversed. */
  long night(Collection<List<String>> rings) {
    Set<String> before = pairs;
    Set<String> now = new TreeSet<>();
    for (List<String> ring : rings) {
      ring.forEach(from ->
          ring.stream()
              .filter(to -> from.compareTo(to) < 0)
              .forEach(to -> now.add(from + "," + to)));
    }
    pay(
        Stream.concat(
                now.stream().filter(pair -> !before.contains(pair)).map(pair -> pair + ",50000"),
                before.stream().filter(pair -> !now.contains(pair)).map(pair -> pair + ",-50000"))
            .filter(row -> banks.contains(row.split(",", -1)[2]))
            .toList());
    pairs = now;
    return round(1).id();
  }

  private void pay(List<String> rows) {
    for (String bank : banks) {
      String[] own = rows.stream().filter(row -> row.startsWith(bank)).toArray(String[]::new);
      if (own.length > 0) save(bank, Published.batch("k" + batches++, own));
    }
  }
}
