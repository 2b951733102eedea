package org.crosscut.protocol.groups;

import java.nio.ByteBuffer;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * The listed groups, best first. A group's rank is its index plus one.
 *
 * <pre>
 * List  = Group*
 * Group = number:i32 cluster:i32 accounts:u16 score:u16 clusters:u8 banks:u8 kept:u8 passed:u8 shape:u8
 * </pre>
 */
public final class GroupList extends java.util.AbstractList<ListedGroup> {
  public static final int SCORE_STEPS = 10_000;

  private static final int GROUP_BYTES = 17;
  private static final int FEWEST = 400;
  private static final int ACCOUNTS_A_PLACE = 1000;

  private final ByteBuffer bytes;

  GroupList(byte[] bytes) {
    if (bytes.length % GROUP_BYTES != 0) {
      throw new FormatException("a list of groups cannot have " + bytes.length + " bytes");
    }
    this.bytes = ByteBuffer.wrap(bytes);
  }

  /** How many are listed at most, among so many accounts. */
  public static int places(int accounts) {
    return Math.max(FEWEST, accounts / ACCOUNTS_A_PLACE);
  }

  /** Of the best so many. */
  public static GroupList ofBest(List<ListedGroup> groups, int most) {
    List<ListedGroup> best = groups.stream().sorted(ListedGroup.BEST_FIRST).limit(most).toList();
    ByteBuffer out = ByteBuffer.allocate(GROUP_BYTES * best.size());
    for (ListedGroup group : best) {
      out.putInt(group.number()).putInt(group.cluster()).putShort((short) group.accounts());
      out.putShort((short) Math.round(group.score() * SCORE_STEPS));
      out.put(capped(group.clusters())).put(capped(group.banks()));
      out.put(capped(group.keptPercent())).put(capped(group.passedPercent()));
      out.put(capped(group.shape().ordinal()));
    }
    return new GroupList(out.array());
  }

  private static byte capped(int value) {
    return (byte) Math.min(value, 0xff);
  }

  public static GroupList read(ByteReader in) {
    return new GroupList(in.readBytes());
  }

  public ByteWriter write(ByteWriter out) {
    return out.writeBytes(bytes.array());
  }

  @Override
  public int size() {
    return bytes.capacity() / GROUP_BYTES;
  }

  @Override
  public ListedGroup get(int index) {
    ByteBuffer in = bytes.slice(index * GROUP_BYTES, GROUP_BYTES);
    int number = in.getInt();
    int cluster = in.getInt();
    int accounts = in.getShort();
    double score = (double) in.getShort() / SCORE_STEPS;
    int clusters = in.get() & 0xff;
    return new ListedGroup(
        number,
        cluster,
        clusters,
        accounts,
        in.get() & 0xff,
        in.get(),
        in.get(),
        Shape.values()[in.get()],
        score);
  }

  /** The index of the group with this number, or -1 if it is not listed. */
  public int indexOfNumber(int number) {
    for (int index = 0; index < size(); index++) {
      if (bytes.getInt(index * GROUP_BYTES) == number) return index;
    }
    return -1;
  }
}
