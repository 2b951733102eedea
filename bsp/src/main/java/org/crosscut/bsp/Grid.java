package org.crosscut.bsp;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An all-to-all in which a rank pays for about 2 sqrt(ranks) messages, and for one more for each
 * large body. An empty body costs one byte.
 *
 * <p>The ranks stand in rows. Small bodies travel in bundles, along the sender's row and then along
 * the receiver's column, and sums are added up on the way. A large body goes straight, and the
 * bundles only say that it is coming. Where the last row is short, the row above relays for it.
 *
 * <pre>
 * Bundle = sum:zigzag* Slot*              along a row, by receiver; along a column, by sender
 * Slot   = 0 | length+1:varint body       0 if the body comes by itself
 * </pre>
 */
final class Grid {
  /** A second hop for this many bytes costs about as much as a message of their own. */
  static final int MOST_BUNDLED_BYTES = 16 << 10;

  /** A team this small gains too few messages from a second hop to pay for its latency. */
  private static final int MOST_RANKS_IN_ONE_ROW = 8;

  private static final byte[] NOTHING = {};

  private final int rank;
  private final int size;
  private final int columns;

  /** The ranks whose bundles this one relays to its column, itself included. */
  private final int[] row;

  private final int[] column;

  Grid(int rank, int size) {
    this.rank = rank;
    this.size = size;
    this.columns = size <= MOST_RANKS_IN_ONE_ROW ? size : (int) Math.ceil(Math.sqrt(size));
    this.row = relayedBy(rank);
    this.column = ranks(other -> other % columns == rank % columns);
  }

  /** Uses only the team's {@code send} and {@code receive}. */
  byte[][] exchange(Team team, byte[][] toEachRank, long[] sums) {
    byte[] own = sendAlongRow(team, toEachRank, sums);
    sendLarge(team, toEachRank, false);
    own = relayAlongColumn(team, own, sums.length);
    // Only now, since a receiver in this column learns of them from the bundle.
    sendLarge(team, toEachRank, true);

    Arrays.fill(sums, 0);
    byte[][] received = new byte[size][];
    boolean[] large = new boolean[size];
    for (int relay : column) {
      ByteReader bundle = open(relay == rank ? own : team.receive(relay), sums);
      for (int sender : relayedBy(relay)) {
        byte[] body = readSlot(bundle);
        large[sender] = body == null;
        received[sender] = body == null ? NOTHING : body;
      }
      bundle.expectEnd();
    }
    for (int sender = 0; sender < size; sender++) {
      if (large[sender]) received[sender] = team.receive(sender);
    }
    received[rank] = toEachRank[rank];
    return received;
  }

  /** Returns the bundle for this rank's own column. */
  private byte[] sendAlongRow(Team team, byte[][] toEachRank, long[] sums) {
    byte[] own = NOTHING;
    for (int target = 0; target < columns; target++) {
      ByteWriter bundle = begin(sums);
      for (int receiver = target; receiver < size; receiver += columns) {
        byte[] body = receiver == rank ? NOTHING : toEachRank[receiver];
        writeSlot(bundle, body.length > MOST_BUNDLED_BYTES ? null : body);
      }
      int relay = relay(rank, target);
      if (relay == rank) {
        own = bundle.toArray();
      } else {
        team.send(relay, bundle.toArray());
      }
    }
    return own;
  }

  /** Returns the bundle for this rank itself. */
  private byte[] relayAlongColumn(Team team, byte[] ownRowBundle, int sumCount) {
    long[] subtotals = new long[sumCount];
    ByteReader[] arrived = new ByteReader[row.length];
    Arrays.setAll(
        arrived, i -> open(row[i] == rank ? ownRowBundle : team.receive(row[i]), subtotals));
    byte[] own = NOTHING;
    for (int receiver : column) {
      ByteWriter bundle = begin(subtotals);
      for (ByteReader sender : arrived) writeSlot(bundle, readSlot(sender));
      if (receiver == rank) {
        own = bundle.toArray();
      } else {
        team.send(receiver, bundle.toArray());
      }
    }
    return own;
  }

  /** Each rank starts with its successor, so that they do not all write to rank 0 at once. */
  private void sendLarge(Team team, byte[][] toEachRank, boolean inColumn) {
    for (int distance = 1; distance < size; distance++) {
      int receiver = (rank + distance) % size;
      if (toEachRank[receiver].length > MOST_BUNDLED_BYTES
          && inColumn == (receiver % columns == rank % columns)) {
        team.send(receiver, toEachRank[receiver]);
      }
    }
  }

  private int relay(int sender, int target) {
    int inRow = sender - sender % columns + target;
    return inRow < size ? inRow : inRow - columns;
  }

  private int[] relayedBy(int relay) {
    int first = relay - relay % columns;
    return IntStream.range(first, relay + columns < size ? first + columns : size).toArray();
  }

  private int[] ranks(IntPredicate wanted) {
    return IntStream.range(0, size).filter(wanted).toArray();
  }

  private static ByteWriter begin(long[] sums) {
    ByteWriter bundle = new ByteWriter();
    for (long sum : sums) bundle.writeSignedVarLong(sum);
    return bundle;
  }

  private static ByteReader open(byte[] bundle, long[] sums) {
    ByteReader in = new ByteReader(bundle);
    for (int i = 0; i < sums.length; i++) sums[i] += in.readSignedVarLong();
    return in;
  }

  private static void writeSlot(ByteWriter bundle, byte @Nullable [] body) {
    if (body == null) {
      bundle.writeVarInt(0);
    } else {
      bundle.writeVarInt(body.length + 1).writeRaw(body, 0, body.length);
    }
  }

  private static byte @Nullable [] readSlot(ByteReader bundle) {
    int code = bundle.readVarInt();
    return code == 0 ? null : bundle.readRaw(code - 1);
  }
}
