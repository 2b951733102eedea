package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Packed;

/**
 * Decides a batch of a file with no ids. A row's name is what it says, and the bank keeps how many
 * copies of it are saved. The file's k-th copy raises that count to k, so batches may come twice
 * and in any order. Whether that is right for a day is for its {@link DayCount} to say.
 *
 * <p>A row that is to be added <em>again</em> has a second name, of its load and its copy. It adds
 * one copy if that name is new, which is just as safe to repeat.
 */
abstract sealed class ByContent extends Decision permits EarlyByContent, GuardedByContent {
  static final int NONE = -1;

  static final class Day {
    long rows;
    long common;
    long added;
    boolean again;
  }

  private final FileLoad file;
  private final long load;
  final NameSlots slots;
  final int[] slotOf;

  /** By row, the second name of one that is added again. */
  final int[] claimOf;

  /** By slot: how many copies the batch has added so far. */
  int[] more = {};

  private final Int2ObjectMap<Day> days = new Int2ObjectRBTreeMap<>();

  ByContent(LedgerState state, Batch batch) {
    super(state, batch);
    file = Objects.requireNonNull(batch.file());
    load = (long) Packed.LONGS.get(RowNames.ofKey(file.id()), 0);
    slots = new NameSlots(state.names, batch.count());
    slotOf = new int[batch.count()];
    claimOf = new int[batch.count()];
  }

  @Override
  void find() throws IOException {
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      if (row.read(batch.rows(), in, index).isVoid) continue;
      long space = NameSlots.space(row.role, row.otherBank());
      slotOf[index] = slots.add(row, space);
      claimOf[index] = claim(row, space);
      addOtherNames(row);
    }
    findSlots();
  }

  final void findSlots() throws IOException {
    slots.find();
    more = new int[slots.size()];
  }

  final int claim(Transfer row, long space) {
    return row.again ? claim(row, space, row.copy) : NONE;
  }

  final int claim(Transfer row, long space, int copy) {
    return slots.add(row, Hashing.mix(space, load, copy));
  }

  /** Adds the slots of the names that the row had in another role. */
  abstract void addOtherNames(Transfer row);

  final Day day(Transfer row) {
    Day day = days.computeIfAbsent(row.day, _ -> new Day());
    if (row.again && !day.again) {
      Loads.Share share = state.loads.share(file, row.day);
      if (share.rows() > 0 && !share.again()) {
        throw new Refused(
            Refusal.ofRow(
                Refusal.BEGUN,
                row,
                "this load has saved part of the day already, which would now count twice."
                    + " Send the day's rows without again"));
      }
      day.again = true;
    }
    return day;
  }

  @Override
  List<DayCount> days() {
    return days.int2ObjectEntrySet().stream()
        .map(each -> {
          int day = each.getIntKey();
          Loads.Share share = state.loads.share(file, day);
          return new DayCount(
              DayCount.text(day),
              each.getValue().rows,
              each.getValue().common,
              state.ways.on(day).stream()
                  .filter(this::isComparable)
                  .mapToLong(Ways.Use::rows)
                  .sum(),
              share.rows(),
              share.again());
        })
        .toList();
  }

  private boolean isComparable(Ways.Use use) {
    return use.way().equals(batch.way())
        && !state.sources.areDisjoint(batch.sender(), use.source())
        && !state.books.isErased(use.lastBin());
  }

  @Override
  Map<Integer, Loads.Share> shares() {
    Map<Integer, Loads.Share> shares = new TreeMap<>();
    days.forEach((number, day) -> {
      if (day.added > 0) shares.put(number, new Loads.Share(day.added, day.again));
    });
    return shares;
  }
}
