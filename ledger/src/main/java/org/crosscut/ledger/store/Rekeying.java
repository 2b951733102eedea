package org.crosscut.ledger.store;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sums that, added to a {@link PairStore}, move some of its own to other keys. */
public final class Rekeying {
  /** Where a sum is kept. */
  public record Place(int partition, long key) {}

  /** Says where sums belong. */
  public interface Rule {
    /** Null drops the sum. A place that is given must itself stay. */
    @Nullable Place of(Place present);
  }

  private record Change(long key, BigDecimal amount, long count) {}

  private final Rule rule;
  private final List<List<Change>> byPartition =
      Stream.<List<Change>>generate(ArrayList::new).limit(PairStore.PARTITIONS).toList();
  private int size;

  Rekeying(Rule rule) {
    this.rule = rule;
  }

  void scan(int partition, Sums sums) {
    while (sums.next()) {
      Place from = new Place(partition, sums.key());
      Place to = rule.of(from);
      if (!from.equals(to)) {
        BigDecimal amount = sums.amount().toBigDecimal();
        byPartition.get(partition).add(new Change(from.key, amount.negate(), -sums.tally()));
        if (to != null) {
          byPartition.get(to.partition).add(new Change(to.key, amount, sums.tally()));
        }
        size++;
      }
    }
  }

  int size() {
    return size;
  }

  byte[] toRun(int partition) {
    List<Change> changes = byPartition.get(partition);
    changes.sort(Comparator.comparingLong(Change::key));
    Run.Writer run = new Run.Writer(changes.size());
    Decimal amount = new Decimal();
    changes.forEach(change -> run.add(change.key, amount.set(change.amount), change.count));
    return run.finish();
  }
}
