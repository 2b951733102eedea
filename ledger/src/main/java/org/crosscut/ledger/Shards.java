package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.crosscut.base.Parallel;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Segments;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Rekeying;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.RunIndex;
import org.crosscut.ledger.store.Sums;

/**
 * How pairs are divided, and one division on its way from a voter to a worker. Version 1:
 *
 * <pre>
 * Shard = Envelope(shard:varint run:bytes*)    the worker adds the runs up
 * </pre>
 *
 * <p>With S shards, an owned pair lies in partition payer % S of the store under the key (payer /
 * S, payee). {@link Mirrors} lie in partition S + payee % S, and travel apart, in the same form.
 */
public final class Shards {
  private static final String FORMAT = "crosscut.shard";
  private static final int VERSION = 1;
  private static final int COUNT = Snapshot.SHARDS;

  /** Read in some milliseconds. The bound on traffic for their ends lets a round wait for long. */
  private static final int SOME_PAIRS = 1 << 17;

  private Shards() {}

  /** The shard's pairs with a positive sum, from payer to payee, in ascending order of both. */
  public static EdgeList decode(byte[] bytes, Weighting weighting) {
    ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
    int shard = in.readVarInt();
    Sums sums = new Sums(Segments.read(in));
    EdgeList edges = new EdgeList(sums.sizeBound());
    while (sums.next()) {
      if (sums.amount().signum() > 0) {
        int payer = Run.major(sums.key()) * COUNT + shard;
        edges.add(
            payer, Run.minor(sums.key()), weighting.of(sums.amount().doubleValue(), sums.count()));
      }
    }
    return edges;
  }

  /** Hears of a bank that, by its mirrors, pays an account. */
  public interface MirrorVisitor {
    void visit(int payerBank, int payee);
  }

  /** Visits a shard's payees with each bank whose mirrors to them have a positive sum. */
  public static void decodeMirrors(byte[] bytes, MirrorVisitor visitor) {
    ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
    int shard = in.readVarInt();
    Decimal sum = new Decimal();
    for (Mirrors mirrors = new Mirrors(Segments.read(in)); mirrors.next(); ) {
      mirrors.addAll(sum.set(0, 0));
      if (sum.signum() > 0) {
        visitor.visit(mirrors.bank(), mirrors.line() * COUNT + shard);
      }
    }
  }

  /**
   * What an account paid to another.
   *
   * @param count payments less reversals
   */
  public record Total(int account, int other, Ring.Sum sum, long count) {}

  /**
   * @param rows payments less reversals, also of pairs that cancel
   */
  public record Received(int account, int bank, Ring.Sum sum, long rows) {}

  /** The shard's pairs with a positive sum that some accounts pay, with their exact amounts. */
  public static List<Total> paidBy(byte[] bytes, IntPredicate accounts) {
    ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
    int shard = in.readVarInt();
    List<Total> totals = new ArrayList<>();
    int account = -1;
    boolean wanted = false;
    for (Sums sums = new Sums(Segments.read(in)); sums.next(); ) {
      int next = Run.major(sums.key()) * COUNT + shard;
      if (next != account) {
        account = next;
        wanted = accounts.test(account);
      }
      if (wanted && sums.amount().signum() > 0) {
        totals.add(new Total(account, Run.minor(sums.key()), Ring.Sum.of(sums), sums.count()));
      }
    }
    return totals;
  }

  /** A shard that has been read through. */
  public static final class Index {
    private final int shard;
    private final List<RunIndex> runs;

    public Index(byte[] bytes) {
      ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
      shard = in.readVarInt();
      runs = Segments.read(in).stream().map(RunIndex::new).toList();
    }

    /** Finds at once the pairs that a few accounts pay. */
    public List<Total> paidBy(int[] accounts) {
      int[] lines =
          Arrays.stream(accounts)
              .filter(a -> a % COUNT == shard)
              .map(a -> a / COUNT)
              .sorted()
              .toArray();
      List<byte[]> selected = runs.stream().map(run -> run.select(lines)).toList();
      return Shards.paidBy(encode(shard, selected), _ -> true);
    }

    /**
     * By payee, what some accounts are paid, netted by pair, and counted as {@link Received#rows}.
     * This reads all pairs.
     */
    public Map<Integer, Ring.Sum> paidTo(IntPredicate payees) {
      Map<Integer, Ring.Sum> paid = new HashMap<>();
      for (Sums sums = new Sums(runs.stream().map(RunIndex::whole).toList()); sums.next(); ) {
        if (payees.test(Run.minor(sums.key()))) {
          BigDecimal amount = sums.amount().toBigDecimal().max(BigDecimal.ZERO);
          paid.merge(Run.minor(sums.key()), new Ring.Sum(amount, sums.count()), Ring.Sum::plus);
        }
      }
      return paid;
    }
  }

  /** What some accounts received from each bank, by the shard's mirrors. */
  public static List<Received> mirroredTo(byte[] bytes, IntPredicate accounts) {
    ByteReader in = Envelope.read(FORMAT, VERSION, bytes);
    int shard = in.readVarInt();
    List<Received> totals = new ArrayList<>();
    Decimal skipped = new Decimal();
    for (Mirrors mirrors = new Mirrors(Segments.read(in)); mirrors.next(); ) {
      int payee = mirrors.line() * COUNT + shard;
      if (accounts.test(payee)) {
        Ring.Sum sum = mirrors.received();
        if (sum.amount().signum() > 0)
          totals.add(new Received(payee, mirrors.bank(), sum, mirrors.rows()));
      } else {
        mirrors.addAll(skipped.set(0, 0));
      }
    }
    return totals;
  }

  /**
   * From the median of three shards, since one payer can have most of a shard's pairs. If that
   * leaves accounts with no pair, such payers may have them all, so every shard is counted.
   */
  static long estimatePairs(PairStore pairs, long pin, int accounts) {
    List<Long> counts = Parallel.map(3, sample -> countPairs(pairs, pin, sample * COUNT / 3));
    long estimate = COUNT * counts.stream().sorted().toList().get(1);
    return 2 * estimate >= accounts
        ? estimate
        : Parallel.map(COUNT, shard -> countPairs(pairs, pin, shard)).stream()
            .reduce(0L, Long::sum);
  }

  private static long countPairs(PairStore pairs, long pin, int shard) {
    long count = 0;
    for (Sums sums = new Sums(pairs.runs(pin, shard)); sums.next(); ) {
      count += sums.amount().signum() > 0 ? 1 : 0;
    }
    return count;
  }

  static BitSet someEnds(PairStore pairs, long pin) {
    BitSet ends = new BitSet();
    int left = SOME_PAIRS;
    for (int shard = 0; shard < COUNT && left > 0; shard++) {
      for (Sums sums = new Sums(pairs.runs(pin, shard)); left > 0 && sums.next(); ) {
        if (sums.amount().signum() <= 0) continue;
        ends.set(Run.major(sums.key()) * COUNT + shard);
        ends.set(Run.minor(sums.key()));
        left--;
      }
    }
    return ends;
  }

  static byte[] encodeMirrors(PairStore pairs, long pin, int shard) {
    return encode(shard, pairs.runs(pin, COUNT + Objects.checkIndex(shard, COUNT)));
  }

  static byte[] encode(PairStore pairs, long pin, int shard) {
    return encode(shard, pairs.runs(pin, Objects.checkIndex(shard, COUNT)));
  }

  static byte[] encode(int shard, List<byte[]> runs) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(new ByteWriter().writeVarInt(shard).toArray());
    for (byte[] run : runs) {
      parts.add(new ByteWriter().writeVarInt(run.length).toArray());
      parts.add(run);
    }
    return Envelope.seal(FORMAT, VERSION, parts.toArray(byte[][]::new));
  }

  /** Moves each account's sums to the one that it maps to. What it paid that one adds no weight. */
  static Rekeying.Rule joining(Int2IntMap twins) {
    return place -> {
      int major = Run.major(place.key());
      int minor = Run.minor(place.key());
      if (place.partition() >= COUNT) {
        int payee = Mirrors.line(place.key()) * COUNT + place.partition() - COUNT;
        payee = twins.getOrDefault(payee, payee);
        return new Rekeying.Place(
            COUNT + payee % COUNT, Mirrors.withLine(place.key(), payee / COUNT));
      }
      int payer = major * COUNT + place.partition();
      payer = twins.getOrDefault(payer, payer);
      int payee = twins.getOrDefault(minor, minor);
      return payer == payee
          ? null
          : new Rekeying.Place(payer % COUNT, Run.key(payer / COUNT, payee));
    };
  }

  static void addOwned(PairStore pairs, int payer, int payee, Decimal amount) {
    pairs.add(payer % COUNT, Run.key(payer / COUNT, payee), amount);
  }

  static void addMirror(PairStore pairs, int payerBank, int payer, int payee, Decimal amount) {
    pairs.add(COUNT + payee % COUNT, Mirrors.key(payerBank, payee / COUNT, payer), amount);
  }
}
