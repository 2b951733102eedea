package org.crosscut.protocol.traces;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;

/**
 * A post between two banks at level 4. TLS checks its bytes, and a later format takes a new tag.
 *
 * <pre>
 * Letter   = Receipt | Parcel | Greeting
 * Receipt  = 0:u8 mark:u64 open:u8
 * Parcel   = 1:u8 after:u64 mark:u64 count:varint {@link Notice}{count}
 * Greeting = 2:u8 mark:u64 open:u8
 * </pre>
 *
 * <p>A <em>mark</em> is a hash of all notices that one bank has had for another, in order, or 0
 * before the first. A count would not do: a bank that is restored from a backup uses its numbers
 * again, for other notices.
 */
public sealed interface Letter {
  int MOST_NOTICES = 500;

  /**
   * It is the same whether or not the notices matched anything.
   *
   * @param mark of the last parcel that the sender has logged
   * @param open whether it takes part in traces, and takes more today
   */
  record Receipt(long mark, boolean open) implements Letter {}

  /** A leader's first letter on a line. Whatever it was sent before may not have reached it. */
  record Greeting(Receipt receipt) implements Letter {}

  /**
   * @param after the mark that it follows, or 0 if it begins with the oldest notice that is kept
   */
  record Parcel(long after, long mark, List<Notice> notices) implements Letter {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Receipt(long mark, boolean open) -> out.writeByte(0).writeLong(mark).writeBoolean(open);
      case Greeting(Receipt first) ->
          out.writeByte(2).writeLong(first.mark).writeBoolean(first.open);
      case Parcel(long after, long mark, List<Notice> notices) -> {
        out.writeByte(1).writeLong(after).writeLong(mark).writeVarInt(notices.size());
        notices.forEach(notice -> notice.write(out));
      }
    }
    return out.toArray();
  }

  static Letter decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int tag = in.readByte();
    Letter letter =
        switch (tag) {
          case 0 -> new Receipt(in.readLong(), in.readBoolean());
          case 1 -> new Parcel(in.readLong(), in.readLong(), notices(in));
          case 2 -> new Greeting(new Receipt(in.readLong(), in.readBoolean()));
          default -> throw new FormatException("no letter has the tag " + tag);
        };
    in.expectEnd();
    return letter;
  }

  private static List<Notice> notices(ByteReader in) {
    int count = in.readVarInt();
    if (count > MOST_NOTICES) {
      throw new FormatException("expected at most " + MOST_NOTICES + " notices, found " + count);
    }
    List<Notice> notices = new ArrayList<>();
    while (notices.size() < count) notices.add(Notice.read(in));
    return notices;
  }
}
