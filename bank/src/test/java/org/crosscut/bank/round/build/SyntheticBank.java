package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.Snapshot;

/**
 * One of nine banks, as its ledger would give it: communities of uneven size that are mostly at one
 * bank, skewed degrees, and processors that are paid from all communities alike. Shards are made as
 * they are asked for.
 */
final class SyntheticBank implements GivenSource {
  static final int BANKS = 9;

  private static final double AT_HOME = 0.93;
  private static final double LEAVING = 0.15;
  private static final double LEAVING_WITHIN_BANK = 0.6;
  private static final double TRANSFERS_AN_ACCOUNT = 15;

  /**
   * What a bank is made of.
   *
   * @param tail the Pareto index of the accounts' activity; a large one makes all alike
   * @param payers how many accounts pay each processor, on average
   */
  record Shape(int accounts, int communities, double tail, int processors, int payers) {}

  private final Shape shape;
  private final long seed;

  /** Each community's first account, in all banks. Those at home here come first. */
  private final int[] start;

  private final int[] processors;
  private final int[] accountOfId;
  private final int[] idOfAccount;

  /** The same seed gives the same bank, and {@code shuffle} says how its ids are given out. */
  SyntheticBank(Shape shape, long seed, long shuffle) {
    this.shape = shape;
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    this.start = communities(random);
    this.processors =
        random
            .ints(0, shape.accounts)
            .filter(this::isOwn)
            .limit(shape.processors)
            .sorted()
            .toArray();
    BitSet named = new BitSet();
    for (int account = 0; account < start[start.length - 1]; account++) {
      if (isOwn(account)) {
        named.set(account);
        payees(account, named::set);
      }
    }
    this.accountOfId = named.stream().toArray();
    this.idOfAccount = new int[start[start.length - 1]];
    SplittableRandom ids = new SplittableRandom(shuffle);
    for (int id = 0; id < accountOfId.length; id++) {
      int other = ids.nextInt(id, accountOfId.length);
      int account = accountOfId[other];
      accountOfId[other] = accountOfId[id];
      accountOfId[id] = account;
      idOfAccount[account] = id;
    }
  }

  private int[] communities(SplittableRandom random) {
    int count = shape.communities;
    double[] sums = new double[count + 1];
    for (int i = 0; i < count; i++) {
      sums[i + 1] = sums[i] + Math.exp(0.5 * random.nextGaussian());
    }
    int[] first = new int[BANKS * count + 1];
    Arrays.setAll(
        first,
        i -> i / count * shape.accounts + (int) (shape.accounts * sums[i % count] / sums[count]));
    return first;
  }

  @Override
  public int accounts() {
    return accountOfId.length;
  }

  int largestCommunity() {
    return IntStream.range(0, shape.communities).map(i -> start[i + 1] - start[i]).max().orElse(0);
  }

  @Override
  public long hash(int id) {
    return Hashing.mix(seed, accountOfId[id], 2);
  }

  @Override
  public int holder(int id) {
    return bankOf(accountOfId[id]);
  }

  @Override
  public EdgeList shard(int shard) {
    EdgeList pairs = new EdgeList();
    for (int id = shard; id < accounts(); id += Snapshot.SHARDS) {
      if (isOwn(accountOfId[id])) {
        addRow(id, pairs);
      }
    }
    return pairs.trimmed();
  }

  private void addRow(int payer, EdgeList pairs) {
    IntStream.Builder payees = IntStream.builder();
    payees(accountOfId[payer], payee -> payees.add(idOfAccount[payee]));
    for (int payee : payees.build().sorted().distinct().toArray()) {
      SplittableRandom random = new SplittableRandom(Hashing.mix(hash(payer), hash(payee)));
      pairs.add(payer, payee, (float) (50 * Math.exp(1.5 * random.nextGaussian())));
    }
  }

  private void payees(int payer, IntConsumer action) {
    if (Arrays.binarySearch(processors, payer) >= 0) {
      return;
    }
    SplittableRandom random = new SplittableRandom(Hashing.mix(seed, payer, 1));
    int community = communityOf(payer);
    double place = (payer - start[community] + 0.5) / (start[community + 1] - start[community]);
    double activity = (1 - 1 / shape.tail) * Math.pow(place, -1 / shape.tail);
    for (int i = (int) (TRANSFERS_AN_ACCOUNT * activity + random.nextDouble()); i > 0; i--) {
      double kind = random.nextDouble() / LEAVING;
      int within = (kind < LEAVING_WITHIN_BANK ? 1 : BANKS) * shape.accounts;
      int payee = member(kind >= 1 ? community : communityOf(random.nextInt(within)), random);
      if (payee != payer) {
        action.accept(payee);
      }
    }
    double toProcessors = (double) shape.processors * shape.payers / shape.accounts;
    for (int i = (int) (toProcessors + random.nextDouble()); i > 0; i--) {
      int processor = processors[random.nextInt(processors.length)];
      if (processor != payer) {
        action.accept(processor);
      }
    }
  }

  /** In proportion to activity. */
  private int member(int community, SplittableRandom random) {
    int size = start[community + 1] - start[community];
    double place = Math.pow(random.nextDouble(), shape.tail / (shape.tail - 1));
    return start[community] + (int) (place * size);
  }

  private int communityOf(int account) {
    int found = Arrays.binarySearch(start, account);
    return found >= 0 ? found : -found - 2;
  }

  private boolean isOwn(int account) {
    return bankOf(account) == 0;
  }

  /** A community's accounts that are not at home are all at one other bank. */
  private int bankOf(int account) {
    int home = account / shape.accounts;
    return Hashing.unit(Hashing.mix(seed, account, 0)) < AT_HOME
        ? home
        : (home + 1 + communityOf(account) % (BANKS - 1)) % BANKS;
  }
}
