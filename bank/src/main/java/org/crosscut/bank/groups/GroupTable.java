package org.crosscut.bank.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.store.BlockFile;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Grouped;
import org.crosscut.protocol.groups.Glimpse;

/**
 * A bank's own accounts' groups in one clustering. It holds nothing open, and lasts as long as its
 * label table. Damage is a {@link FormatException}, after which the store fetches the file again.
 */
public final class GroupTable {
  /**
   * An account in a group.
   *
   * @param accounts the group's at all banks, roughly: see {@link Glimpse}. A listed group has it
   *     exactly.
   * @param keptPercent likewise
   */
  public record Member(LabelTable.Label label, int group, int accounts, int keptPercent) {}

  private final LabelTable labels;
  private final FileStore files;
  private final List<String> parts;
  private final int bucketsAPart;

  /** The groups must be ready. */
  public GroupTable(LabelTable labels, Grouped groups, FileStore files) {
    this.labels = labels;
    this.files = files;
    this.parts = groups.files().subList(1, groups.files().size());
    this.bucketsAPart = labels.buckets() / parts.size();
  }

  /** Empty if the account is in no group. Its id must be spelled as in the label table. */
  public Optional<Member> find(String account) {
    int bucket = labels.bucketOf(account);
    int inPart = bucket % bucketsAPart;
    List<Member> found = new ArrayList<>();
    read(
        bucket / bucketsAPart,
        file ->
            visit(
                GroupPart.read(file, inPart / GroupPart.BUCKETS_A_BLOCK),
                bucket,
                _ -> true,
                found::add));
    return found.stream().filter(member -> member.label.account().equals(account)).findAny();
  }

  /** An account's hash, which is the same in every clustering. */
  public static long markOf(String account) {
    byte[] name = account.getBytes(UTF_8);
    return LabelTable.hash(name, 0, name.length);
  }

  /** The groups of those accounts with these marks that have one, by mark. */
  public Map<Long, Integer> numbersOf(long[] marks) {
    BitSet buckets = new BitSet();
    for (long mark : marks) buckets.set(labels.bucketOfHash(mark));
    long[] wanted = LongStream.of(marks).sorted().toArray();
    Map<Long, Integer> found = new HashMap<>();
    scan(
        buckets::get,
        _ -> true,
        member -> {
          long mark = markOf(member.label.account());
          if (Arrays.binarySearch(wanted, mark) >= 0) found.put(mark, member.group);
        });
    return found;
  }

  /** Visits the members of some groups, in the table's order. This reads five bytes an account. */
  public void forEach(IntPredicate groups, Consumer<Member> action) {
    scan(_ -> true, groups, action);
  }

  /** Gives the group of each account that has one, and reads no name. */
  public void forEachNumber(IntConsumer action) {
    forEach(
        group -> {
          action.accept(group);
          return false;
        },
        _ -> {});
  }

  private void scan(IntPredicate buckets, IntPredicate groups, Consumer<Member> action) {
    for (int part = 0; part < parts.size(); part++) {
      int first = part * bucketsAPart;
      read(
          part,
          file -> {
            GroupPart some = null;
            for (int bucket = 0; bucket < bucketsAPart; bucket++) {
              if (bucket % GroupPart.BUCKETS_A_BLOCK == 0) some = null;
              if (!buckets.test(first + bucket)) continue;
              if (some == null) some = GroupPart.read(file, bucket / GroupPart.BUCKETS_A_BLOCK);
              visit(some, first + bucket, groups, action);
            }
          });
    }
  }

  private void visit(GroupPart block, int bucket, IntPredicate groups, Consumer<Member> action) {
    int inBlock = bucket % bucketsAPart % GroupPart.BUCKETS_A_BLOCK;
    int first = block.starts()[inBlock];
    List<LabelTable.Label> names = null;
    for (int place = first; place < block.starts()[inBlock + 1]; place++) {
      int group = block.group()[place];
      if (group < 0 || !groups.test(group)) continue;
      if (names == null) names = labels.labelsIn(bucket);
      byte glimpse = block.glimpse()[place];
      action.accept(
          new Member(
              names.get(place - first),
              group,
              Glimpse.accounts(glimpse),
              Glimpse.keptPercent(glimpse)));
    }
  }

  private void read(int part, Consumer<BlockFile> reader) {
    try (Arena arena = Arena.ofConfined()) {
      reader.accept(GroupPart.open(files.get(parts.get(part)), arena));
    } catch (FormatException | InternalError e) {
      files.doubt(parts.get(part));
      throw e;
    }
  }
}
