package org.crosscut.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.NumberSet;
import org.crosscut.ledger.store.Scratch;
import org.crosscut.ledger.store.Union;

/**
 * Which accounts the saved rows name, so that all voters know the unused ones without reading a
 * row. There is a bit for each account and <em>group</em>: the bins of one {@link Epoch} that will
 * be erased at about the same time. In a checkpoint:
 *
 * <pre>
 * AccountsInUse = shrunk:u8 count:varint (epoch:varint lead:varint bins:bytes fileName:string){count}
 * </pre>
 */
final class AccountsInUse implements AutoCloseable {
  /**
   * @param lead how far ahead the rows were booked: under 4 days, under 16, and so on. So one row
   *     for the next century does not keep all of its day's accounts.
   */
  private record Group(int epoch, int lead, BitSet bins, NumberSet accounts) {}

  private final Scratch scratch;
  private final Union union;
  private final List<Group> groups = new ArrayList<>();

  /** Those that are in no group. It has its own part of a checkpoint. */
  final AccountsAhead ahead = new AccountsAhead();

  private volatile boolean shrunk;

  AccountsInUse(Scratch scratch) {
    this.scratch = scratch;
    union = new Union(scratch);
  }

  /** The set in which to mark the accounts of the bin's rows, until the next checkpoint. */
  BitSet of(Bins.Bin bin, long daysAhead) {
    int lead = (Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, daysAhead))) / 2;
    Group group = find(bin.epoch, lead);
    group.bins.set(bin.number);
    return group.accounts.change();
  }

  private Group find(int epoch, int lead) {
    for (Group group : groups.reversed()) {
      if (group.epoch == epoch && group.lead == lead) return group;
    }
    groups.add(new Group(epoch, lead, new BitSet(), new NumberSet(scratch, new BitSet())));
    return groups.getLast();
  }

  /** Forgets the groups in which no bin is needed. */
  void retain(IntPredicate isNeeded) {
    if (ahead.retain(isNeeded)) shrunk = true;
    List<Group> gone = whose(isNeeded.negate());
    if (gone.isEmpty()) return;
    remove(gone);
    shrunk = true;
    int newest = groups.isEmpty() ? 0 : groups.getLast().epoch;
    union.expect(groups.stream().filter(one -> one.epoch < newest).map(Group::accounts).toList());
  }

  /** Makes one group of those whose bins will all leave together. */
  void join(IntPredicate isFolded) {
    List<Group> folded = whose(isFolded);
    if (folded.size() < 2) return;
    List<Group> older = folded.subList(0, folded.size() - 1);
    for (Group group : older) {
      folded.getLast().accounts.change().or(group.accounts.read());
      folded.getLast().bins.or(group.bins);
    }
    remove(older);
  }

  private List<Group> whose(IntPredicate eachBin) {
    return groups.stream().filter(group -> group.bins.stream().allMatch(eachBin)).toList();
  }

  private void remove(List<Group> some) {
    groups.removeAll(some);
    some.forEach(group -> group.accounts.delete());
  }

  /** Whether a group has gone since {@link #collect}. Any thread may ask. */
  boolean hasShrunk() {
    return shrunk;
  }

  /** Whether {@link #collect} has little left to read. Any thread may ask. */
  boolean isReady() {
    return union.isIdle();
  }

  /** All of them. */
  BitSet collect() {
    BitSet all = union.of(groups.stream().map(Group::accounts).toList());
    ahead.addTo(all);
    shrunk = false;
    return all;
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeBoolean(shrunk).writeVarInt(groups.size());
    for (Group group : groups) {
      manifest
          .writeVarInt(group.epoch)
          .writeVarInt(group.lead)
          .writeBytes(group.bins.toByteArray());
      group.accounts.checkpoint(folder, manifest);
    }
  }

  /** Fills a new one from a checkpoint. */
  void restore(Path folder, ByteReader in) throws IOException {
    shrunk = in.readBoolean();
    for (int left = in.readVarInt(); left > 0; left--) {
      groups.add(
          new Group(
              in.readVarInt(),
              in.readVarInt(),
              BitSet.valueOf(in.readBytes()),
              new NumberSet(scratch, folder, in)));
    }
  }

  @Override
  public void close() {
    union.close();
  }
}
