package org.crosscut.lab.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;

/**
 * Accounts, numbered from 0, and the rules for their transfers. It takes one byte an account,
 * however many transfers there are.
 *
 * @param bankOf each account's bank, unsigned
 * @param clusterOf each account's planted cluster, or {@link #UNPLANTED}
 * @param rings the planted clusters that are rings
 * @param seed of the transfers
 * @param turnover how often, on average, each account has been closed and opened under a new id
 */
public record Dataset(
    int banks,
    byte[] bankOf,
    IntUnaryOperator clusterOf,
    Map<Integer, RingShape> rings,
    List<Flow> flows,
    long seed,
    double turnover) {
  public static final int UNPLANTED = -1;

  /** Keeps a chunk of ordinary transfers within one ingest batch. */
  public static final int DRAWS_PER_CHUNK = 50_000;

  public Dataset(
      int banks,
      byte[] bankOf,
      IntUnaryOperator clusterOf,
      Map<Integer, RingShape> rings,
      List<Flow> flows,
      long seed) {
    this(banks, bankOf, clusterOf, rings, flows, seed, 0);
  }

  public int bank(int account) {
    return Byte.toUnsignedInt(bankOf[account]);
  }

  /** The number that the account's id spells. Each new id adds the number of accounts to it. */
  public long serial(int account) {
    return turnover == 0
        ? account
        : account + accounts() * (long) (turnover + Hashing.unit(Hashing.mix(0, account)));
  }

  Dataset withTurnover(double times) {
    return new Dataset(banks, bankOf, clusterOf, rings, flows, seed, times);
  }

  public int accounts() {
    return bankOf.length;
  }

  public List<String> bankNames() {
    return IntStream.range(0, banks).mapToObj(bank -> "bank" + bank).toList();
  }

  /** The account's id at its bank. Its order says nothing of its cluster. */
  public static String accountName(int account) {
    return AccountIds.NUMBERS.name(0, account);
  }

  /** The number of parts that {@link #transfers} can make independently. */
  public int chunks() {
    return flows.stream().mapToInt(Dataset::chunks).sum();
  }

  /** Makes one chunk's transfers. */
  public void transfers(int chunk, Flow.Sink sink) {
    SplittableRandom random = new SplittableRandom(Hashing.mix(seed, chunk));
    int within = chunk;
    int index = 0;
    while (within >= chunks(flows.get(index))) {
      within -= chunks(flows.get(index++));
    }
    Flow flow = flows.get(index);
    long first = (long) within * DRAWS_PER_CHUNK;
    for (long draw = first; draw < Math.min(flow.draws(), first + DRAWS_PER_CHUNK); draw++) {
      flow.rule().draw(draw, random, sink);
    }
  }

  /**
   * One of {@code count} even parts of every flow's draws, such as a day's. Past the last they
   * begin again, with other random numbers.
   */
  public Dataset part(int index, int count) {
    if (count == 1) return this;
    List<Flow> parts = new ArrayList<>();
    for (Flow flow : flows) {
      int turn = Math.floorMod(index, count);
      long first = flow.draws() * turn / count;
      parts.add(
          new Flow(
              flow.draws() * (turn + 1) / count - first,
              (draw, random, sink) -> flow.rule().draw(first + draw, random, sink)));
    }
    return new Dataset(
        banks, bankOf, clusterOf, rings, parts, Hashing.mix(seed, index, count), turnover);
  }

  /** This dataset with more accounts. The functions take an index among the new ones. */
  Dataset withAccounts(int count, IntUnaryOperator bank, IntUnaryOperator cluster) {
    int first = accounts();
    byte[] all = Arrays.copyOf(bankOf, first + count);
    for (int index = 0; index < count; index++) {
      all[first + index] = (byte) bank.applyAsInt(index);
    }
    IntUnaryOperator joined =
        account ->
            account < first ? clusterOf.applyAsInt(account) : cluster.applyAsInt(account - first);
    return new Dataset(banks, all, joined, rings, flows, seed);
  }

  Dataset withFlow(long draws, Flow.Rule rule) {
    List<Flow> all = new ArrayList<>(flows);
    all.add(new Flow(draws, rule));
    return new Dataset(banks, bankOf, clusterOf, rings, all, seed);
  }

  private static int chunks(Flow flow) {
    return Math.toIntExact(Math.ceilDiv(flow.draws(), DRAWS_PER_CHUNK));
  }
}
