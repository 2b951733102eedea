package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.flows.FlowPictures;

/**
 * Fills the hub's pictures in with this bank's own accounts and payments.
 *
 * @param submitted as {@link Submission#links}
 */
@SuppressWarnings("ArrayRecordComponent")
record Evidence(
    List<String> banks, Directory directory, Pool pool, PairDays days, int[] submitted) {
  private static final int FOREIGN = -1;

  FlowFile of(List<FlowPictures.Picture> pictures, byte[] memory) {
    List<int[]> accounts = pictures.stream().map(this::accounts).toList();
    BitSet own = new BitSet();
    accounts.stream().flatMapToInt(Arrays::stream).filter(a -> a != FOREIGN).forEach(own::set);
    Map<Integer, String> ids = directory.ids(own);
    return new FlowFile(
        memory,
        WatchedFlows.NONE,
        pictures.stream().mapToInt(FlowPictures.Picture::rank).toArray(),
        Parallel.map(pictures.size(), i -> fill(pictures.get(i), accounts.get(i), ids).encode()));
  }

  /** By node, its number in the ledger. */
  private int[] accounts(FlowPictures.Picture picture) {
    int[] accounts = new int[picture.banks().size()];
    Arrays.fill(accounts, FOREIGN);
    for (FlowPictures.Arrow arrow : picture.arrows()) {
      if (arrow.link() == FlowPictures.FOREIGN) continue;
      int link = submitted[arrow.link()];
      accounts[pool.isIncoming(link) ? arrow.to() : arrow.from()] = pool.account(link);
      if (pool.isInner(link)) accounts[arrow.to()] = pool.other(link);
    }
    return accounts;
  }

  private FlowCase fill(FlowPictures.Picture picture, int[] accounts, Map<Integer, String> ids) {
    return new FlowCase(
        IntStream.range(0, accounts.length)
            .mapToObj(node ->
                new FlowCase.Node(banks.get(picture.banks().get(node)), ids.get(accounts[node])))
            .toList(),
        picture.arrows().stream()
            .map(arrow -> new FlowCase.Arrow(arrow.from(), arrow.to(), payments(arrow.link())))
            .toList());
  }

  private List<FlowCase.Payment> payments(int place) {
    return place == FlowPictures.FOREIGN
        ? List.of()
        : days.readPayments(pool.payments(submitted[place]));
  }
}
