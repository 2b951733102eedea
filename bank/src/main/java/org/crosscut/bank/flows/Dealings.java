package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Books;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;

/**
 * Reads the cut again, for the links of a few accounts. The {@link Pool} cannot serve, since it has
 * only the largest.
 */
record Dealings(ShardSource cut, Directory directory, int newestDay) {
  /** Of each account, in each direction. */
  static final int MOST_KEPT = 64;

  private static final float SPARSE = 1f / 64;

  /** An account's links in one direction. Threads may add in any order. */
  static final class Side {
    private final NavigableSet<Dealing> largest = new TreeSet<>(Dealing.LARGEST_FIRST);
    private int count;

    private synchronized void add(Dealing dealing) {
      count++;
      largest.add(dealing);
      if (largest.size() > MOST_KEPT) largest.pollLast();
    }

    /** Of pairs. */
    synchronized int count() {
      return count;
    }

    /** One for each pair. */
    synchronized List<Dealing> largest() {
      return List.copyOf(largest);
    }
  }

  interface Visitor {
    /** A pair's last link is its largest. */
    void accept(Dealing link, boolean isLast);
  }

  /** How a peer names a link: by the tag of this bank's account, and the {@link Dealing#check}. */
  record Name(int peer, int tag, int check) {}

  /** By account, its two sides. */
  Int2ObjectMap<List<Side>> at(IntStream accounts) {
    Int2ObjectMap<List<Side>> sides = new Int2ObjectOpenHashMap<>();
    accounts.forEach(account -> sides.put(account, List.of(new Side(), new Side())));
    visit(
        sides.keySet(),
        (one, isLast) -> {
          if (isLast) sides.get(one.account()).get(one.isIncoming() ? 1 : 0).add(one);
        });
    return sides;
  }

  /** Several threads show it every link of these accounts. */
  void visit(Set<Integer> accounts, Visitor visitor) {
    // What an account is paid inside the bank lies in its payers' shards.
    int[] shards = IntStream.range(0, accounts.isEmpty() ? 0 : Snapshot.SHARDS).toArray();
    // So sparse that most accounts meet an empty slot at once.
    IntOpenHashSet wanted = new IntOpenHashSet(accounts, SPARSE);
    read(shards, wanted::contains, visitor);
  }

  /** Those that this bank has too. */
  Map<Name, Dealing> named(Set<Name> names) {
    BitSet accounts =
        directory.ownWithTags(IntOpenHashSet.toSet(names.stream().mapToInt(Name::tag)));
    Map<Name, Dealing> found = new ConcurrentHashMap<>();
    read(
        accounts.stream().map(account -> account % Snapshot.SHARDS).distinct().toArray(),
        accounts::get,
        (one, _) -> {
          Name name = new Name(one.peer(), directory.tag(one.account()), one.check(directory));
          if (names.contains(name)) {
            found.merge(
                name,
                one,
                BinaryOperator.minBy(Dealing.LARGEST_FIRST.thenComparingInt(Dealing::account)));
          }
        });
    return found;
  }

  private void read(int[] shards, IntPredicate isWanted, Visitor visitor) {
    var readers = new org.crosscut.base.Pool<>(() -> new Reader(this, isWanted, visitor));
    Parallel.forEach(shards.length, i -> readers.use(reader -> reader.read(shards[i])));
  }

  private static final class Reader {
    private final ShardSource cut;
    private final Directory directory;
    private final IntPredicate isWanted;
    private final Visitor visitor;
    private final DaySums sums;
    private final PairDays days;

    Reader(Dealings of, IntPredicate isWanted, Visitor visitor) {
      this.cut = of.cut;
      this.directory = of.directory;
      this.isWanted = isWanted;
      this.sums = new DaySums(isWanted);
      this.visitor = visitor;
      this.days = new PairDays(of.newestDay);
    }

    void read(int shard) {
      sums.readOwned(cut.shard(shard), this::batch);
      sums.readMirrors(cut.mirrors(shard), this::batch);
    }

    private void batch() {
      int found = days.read(sums);
      for (int link = 0; link < found; link++) {
        offer(link, link + 1 == found || days.pair(link + 1) != days.pair(link));
      }
    }

    private void offer(int link, boolean isLast) {
      int pair = days.pair(link);
      int other = sums.other(pair);
      boolean isMirror = sums.isIncoming(pair);
      boolean near = isWanted.test(sums.account(pair));
      boolean far = !isMirror && isWanted.test(other);
      if (!near && !far) return;
      int peer = isMirror ? directory.placeOf(sums.payerBank(pair)) : directory.bankOf(other);
      if (peer < 0 || other == (isMirror ? Books.UNKNOWN_PAYER : sums.account(pair))) return;
      ByteWriter payments = new ByteWriter();
      days.writePayments(sums, pair, payments);
      Dealing dealing =
          new Dealing(
              sums.account(pair),
              isMirror,
              peer,
              other,
              isMirror ? other : directory.tag(other),
              days.firstDay() + days.day(link),
              days.bulk(sums, link),
              days.size(link),
              payments.toArray());
      if (near) visitor.accept(dealing, isLast);
      if (far) visitor.accept(dealing.turned(directory), isLast);
    }
  }
}
