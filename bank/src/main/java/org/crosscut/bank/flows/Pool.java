package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.files.Spill;
import org.crosscut.ledger.Snapshot;

/**
 * The bank's largest links, one for each account. Each shard has an equal part of the room, which
 * one thread fills. A link's number is its place here, and follows from the cut alone. Its pair's
 * exact payments wait on disk, in case it is listed.
 *
 * <pre>
 * Facts = peer:8 isIncoming:1 day:5 size:13       bits
 * </pre>
 */
final class Pool implements AutoCloseable {
  static final int WAYS = 3;

  /** Few accounts are spread unevenly over the shards. */
  private static final int SPARE_LINKS_A_SHARD = 64;

  private static final int CLAIM = (1 << Sizes.BITS) - 1;
  private static final int DAY_AT = Sizes.BITS;
  private static final int DAYS = 32;
  private static final int INCOMING = DAYS << DAY_AT;
  private static final int PEER_AT = DAY_AT + 6;

  /** By how much a shard's least link may be below the earlier ones', before it is read again. */
  private static final int SPARE_SIZES = Sizes.STEPS_A_DOUBLING / 8;

  /** Payments are found by reading so many links' at most. */
  private static final int LINKS_A_BLOCK = 64;

  private final int bank;
  private final int firstDay;
  private final int room;
  private final int[] counts = new int[Snapshot.SHARDS];
  private final int[] accounts;
  private final int[] others;
  private final int[] facts;
  private final Spill payments = new Spill();

  /** By shard, where each block of its payments begins, and the last one ends. */
  private final long[][] blocks = new long[Snapshot.SHARDS][];

  Pool(int bank, int ownAccounts, int firstDay) {
    this.firstDay = firstDay;
    this.bank = bank;
    this.room = Math.min(ownAccounts, 1 << 30) / Snapshot.SHARDS + SPARE_LINKS_A_SHARD;
    this.accounts = new int[room * Snapshot.SHARDS];
    this.others = new int[accounts.length];
    this.facts = new int[accounts.length];
  }

  /**
   * Takes one shard's links at a time, and drops the smaller half whenever it has twice its room.
   * Shards are much alike, so it asks from the start for nearly the size that all its earlier ones
   * came to need.
   */
  final class Filler {
    private final int[] accountOf = new int[2 * room];
    private final int[] otherOf = new int[2 * room];
    private final int[] factsOf = new int[2 * room];
    private final int[] paymentsFrom = new int[2 * room + 1];
    private ByteWriter written = new ByteWriter();
    private int size;
    private int leastClaim;

    /** What it asks of a shard's first links; negative before the first shard. */
    private int firstClaim = -1;

    /** Smaller links are not wanted. */
    int leastSize() {
      return leastClaim;
    }

    /** Whether the shard has left room for links that were not wanted. */
    boolean hasAskedTooMuch() {
      return firstClaim > 0 && size < room;
    }

    /** Forgets this shard's links, and wants all. */
    void restart() {
      written = new ByteWriter();
      size = 0;
      leastClaim = 0;
    }

    /**
     * Returns where to write its payments.
     *
     * @param payerBank the place of a mirror's, and else -1
     */
    ByteWriter add(int account, int other, int payerBank, int day, int linkSize) {
      if (size == factsOf.length) keepLargest();
      accountOf[size] = account;
      otherOf[size] = other;
      factsOf[size] =
          (payerBank < 0 ? 0 : payerBank << PEER_AT | INCOMING) | day << DAY_AT | linkSize;

      paymentsFrom[size++] = written.size();
      return written;
    }

    private void keepLargest() {
      Bar bar = new Bar(0, CLAIM);
      for (int i = 0; i < size; i++) bar.count(factsOf[i] & CLAIM);
      bar.set(room);
      leastClaim = bar.height() + 1;
      byte[] old = takeWritten();
      int kept = 0;
      for (int i = 0; i < size; i++) {
        if (!bar.passes(factsOf[i] & CLAIM)) continue;
        int from = written.size();
        written.writeRaw(old, paymentsFrom[i], paymentsFrom[i + 1]);
        accountOf[kept] = accountOf[i];
        otherOf[kept] = otherOf[i];
        factsOf[kept] = factsOf[i];
        paymentsFrom[kept++] = from;
      }
      size = kept;
    }

    private byte[] takeWritten() {
      byte[] old = written.toArray();
      paymentsFrom[size] = old.length;
      written = new ByteWriter(old.length + size);
      return old;
    }

    /** Puts them into the pool, but for those to a bank that is not in the round. */
    void finish(int shard, IntUnaryOperator bankOf) {
      if (size > room) keepLargest();
      int least = size < room ? 0 : CLAIM;
      for (int i = 0; i < size; i++) least = Math.min(least, factsOf[i] & CLAIM);
      int needed = Math.max(0, least - SPARE_SIZES);
      firstClaim = firstClaim < 0 ? needed : Math.min(firstClaim, needed);
      for (int i = 0; i < size; i++) {
        if ((factsOf[i] & INCOMING) == 0) factsOf[i] |= bankOf.applyAsInt(otherOf[i]) << PEER_AT;
      }
      byte[] old = takeWritten();
      LongArrayList starts = new LongArrayList();
      int link = shard * room;
      for (int i = 0; i < size; i++) {
        if (factsOf[i] < 0) continue;
        if ((link - shard * room) % LINKS_A_BLOCK == 0) starts.add(written.size());
        written.writeVarInt(paymentsFrom[i + 1] - paymentsFrom[i]);
        written.writeRaw(old, paymentsFrom[i], paymentsFrom[i + 1]);
        accounts[link] = accountOf[i];
        others[link] = otherOf[i];
        facts[link++] = factsOf[i];
      }
      starts.add(written.size());
      counts[shard] = link - shard * room;
      long offset = payments.append(ByteBuffer.wrap(written.toArray()));
      blocks[shard] = starts.toLongArray();
      for (int block = 0; block < starts.size(); block++) blocks[shard][block] += offset;
      written = new ByteWriter(old.length);
      size = 0;
      leastClaim = firstClaim;
    }
  }

  /** Above every link's number. */
  int limit() {
    return facts.length;
  }

  /** A shard's links are those from this up to its {@link #end}. */
  int first(int shard) {
    return shard * room;
  }

  int end(int shard) {
    return first(shard) + counts[shard];
  }

  /** The payee if the link {@link #isIncoming}, and else the payer. It is this bank's. */
  int account(int link) {
    return accounts[link];
  }

  /** As {@link org.crosscut.ledger.DaySums#other}. */
  int other(int link) {
    return others[link];
  }

  /** Whether it is from another bank. */
  boolean isIncoming(int link) {
    return (facts[link] & INCOMING) != 0;
  }

  /** The other end's bank, which may be this one. */
  int peer(int link) {
    return facts[link] >>> PEER_AT;
  }

  boolean isInner(int link) {
    return peer(link) == bank;
  }

  /** 0 if it is inner, 1 if it goes to another bank, and 2 if it comes from one. */
  int way(int link) {
    return Math.min(1, peer(link) ^ bank) + (facts[link] & INCOMING) / INCOMING;
  }

  /** Its day, since 1970. */
  int date(int link) {
    return firstDay + day(link);
  }

  /** Its day in the window. */
  int day(int link) {
    return facts[link] >>> DAY_AT & DAYS - 1;
  }

  int size(int link) {
    return facts[link] & CLAIM;
  }

  /** What was written for it. */
  ByteReader payments(int link) {
    long[] starts = blocks[link / room];
    int block = link % room / LINKS_A_BLOCK;
    byte[] bytes = new byte[(int) (starts[block + 1] - starts[block])];
    payments.read(starts[block], ByteBuffer.wrap(bytes));
    ByteReader in = new ByteReader(bytes);
    for (int ahead = link % room % LINKS_A_BLOCK; ahead > 0; ahead--) in.skip(in.readVarInt());
    return new ByteReader(in.readBytes());
  }

  @Override
  public void close() {
    payments.close();
  }
}
