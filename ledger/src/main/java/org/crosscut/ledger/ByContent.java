package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.SavedNames.Shelf;

/**
 * Decides a batch of a file with no ids. A row's name is what it says, and the bank keeps how many
 * copies of it are saved. The file's k-th copy raises that count to k, so batches may come twice
 * and in any order. Whether that is right for a day is for its {@link DayCount} to say.
 *
 * <p>A row that is to be added <em>again</em> has a second name, of its load and its copy. It adds
 * one copy if that name is new, which is just as safe to repeat.
 *
 * <pre>
 * Value = copies:varint [banks:varint]     with a non-member, how many banks there were; or nothing
 * </pre>
 */
final class ByContent extends Decision {
  private static final int NONE = -1;

  private static final class Day {
    long rows;
    long common;
    long added;
    boolean again;
  }

  private final FileLoad file;
  private final NameSlots slots;
  private final int[] slotOf;

  /** The name of an added-again row, and the one that it had if it was saved with a non-member. */
  private final int[] claimOf;

  private final int[] formerSlotOf;

  /** By slot: how many copies the batch has added so far. */
  private final int[] more;

  /** By row: how many of its copies leave the totals with non-members. */
  private final int[] moves;

  private final BitSet recorded = new BitSet();
  private final Int2ObjectMap<Day> days = new Int2ObjectRBTreeMap<>();

  ByContent(LedgerState state, Batch batch) {
    super(state, batch);
    file = Objects.requireNonNull(batch.file());
    int formers = state.ways.hasOutside() ? batch.count() : 0;
    int most = batch.count() + countAgain(batch) + formers;
    slots = new NameSlots(state.names, most);
    slotOf = new int[batch.count()];
    claimOf = new int[batch.count()];
    formerSlotOf = new int[formers];
    moves = new int[formers];
    more = new int[most];
  }

  private static int countAgain(Batch batch) {
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    int count = 0;
    for (int index = 0; index < batch.count(); index++) {
      count += !row.read(batch.rows(), in, index).isVoid && row.again ? 1 : 0;
    }
    return count;
  }

  @Override
  void find() throws IOException {
    long load = (long) Packed.LONGS.get(RowNames.ofKey(file.id()), 0);
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      if (row.read(batch.rows(), in, index).isVoid) continue;
      long space = NameSlots.space(row.role, row.otherBank());
      slotOf[index] = slots.add(row, space);
      claimOf[index] = row.again ? slots.add(row, Hashing.mix(space, load, row.copy)) : NONE;
      if (formerSlotOf.length > 0) {
        formerSlotOf[index] = slots.add(row, NameSlots.space(row.role.outside(), 0));
      }
    }
    slots.find();
  }

  @Override
  void decide(Transfer row) {
    int slot = slotOf[row.index];
    int claim = claimOf[row.index];
    int saved = saved(slot);
    int missing =
        row.again
            ? (slots.shelf(claim) == null && more[claim] == 0 ? 1 : 0)
            : row.copy - saved - more[slot];
    Day day = row.role == Role.OWNED ? day(row) : new Day();
    day.rows++;
    day.common += row.copy <= saved ? 1 : 0;
    if (missing <= 0) {
      repeated++;
    } else if (!admission.admits(row)) {
      // Leaving it out settles it, so it must not put its day in doubt.
      day.rows--;
      day.common -= row.copy <= saved ? 1 : 0;
      skipped++;
    } else {
      more[slot] += missing;
      if (row.again) more[claim] = 1;
      day.added += missing;
      add(row, missing);
      leaveOutsideTotal(row, missing);
    }
  }

  private Day day(Transfer row) {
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

  private int saved(int slot) {
    return slots.shelf(slot) == null ? 0 : slots.value(slot).readVarInt();
  }

  /** Banks are numbered as they join, so one that was a member at the time is another bank. */
  private void leaveOutsideTotal(Transfer row, int copies) {
    if (formerSlotOf.length == 0 || row.role.isOutside() || row.again) return;
    int slot = formerSlotOf[row.index];
    if (slots.shelf(slot) != null && row.otherBank() >= banksThen(slot)) {
      moves[row.index] = Math.clamp(saved(slot) + more[slot], 0, copies);
      more[slot] -= moves[row.index];
    }
  }

  private int banksThen(int slot) {
    ByteReader value = slots.value(slot);
    value.readVarInt();
    return value.readVarInt();
  }

  @Override
  void post(Postings postings) {
    postings.addAll(
        adds,
        _ -> {},
        (row, bin, payer, payee) -> {
          Shelf shelf = postings.shelf(bin);
          int slot = slotOf[row.index];
          record(slot, shelf, row.role.isOutside() ? batch.banks() : NONE);
          if (row.again) slots.put(claimOf[row.index], shelf);
          if (moves.length > 0 && moves[row.index] > 0) move(row, payer, payee, postings);
        });
  }

  private void move(Transfer row, int payer, int payee, Postings postings) {
    int slot = formerSlotOf[row.index];
    int bin = Objects.requireNonNull(slots.shelf(slot)).bin;
    SavedRow former = new SavedRow(row.role.outside(), 0, 0, true, payer, payee, row.amount);
    for (int left = moves[row.index]; left > 0; left--) {
      postings.remove(bin, former, 0);
    }
    record(slot, postings.shelf(bin), banksThen(slot));
  }

  private void record(int slot, Shelf shelf, int banks) {
    if (recorded.get(slot)) return;
    recorded.set(slot);
    int copies = saved(slot) + more[slot];
    ByteWriter value = slots.put(slot, shelf).writeVarInt(copies);
    if (banks != NONE) value.writeVarInt(banks);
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
              state.ways.rows(day, batch.way()),
              share.rows(),
              share.again());
        })
        .toList();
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
