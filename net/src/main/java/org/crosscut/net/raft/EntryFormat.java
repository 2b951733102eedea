package org.crosscut.net.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Entry} in a {@link Segment}. These are the bytes of Apache Ratis, which wrote the logs
 * of releases up to 0.4: a protocol buffer, of which other fields are skipped.
 *
 * <pre>
 * Frame = length:varint Entry crc32c:u32          big-endian, over the length and the entry
 * Entry = 1:term 2:index (3:Data | 5:empty | 15:VoterSet)      Ratis opened a term with field 4
 * Data  = 1:bytes 14:leader                       the leader has 16 bytes
 * </pre>
 */
final class EntryFormat {
  /** Also the most that a frame's length takes. */
  static final int LEAST_FRAME_BYTES = 5;

  private static final int VARINT = 0;
  private static final int FIXED_64 = 1;
  private static final int SIZED = 2;
  private static final int FIXED_32 = 5;
  private static final int TERM = 1 << 3 | VARINT;
  private static final int INDEX = 2 << 3 | VARINT;
  private static final int DATA = 3 << 3 | SIZED;
  private static final int OPENING = 5 << 3 | SIZED;
  private static final int VOTERS = 15 << 3 | SIZED;
  private static final int BYTES = 1 << 3 | SIZED;
  private static final int LEADER = 14 << 3 | SIZED;
  private static final int LEADER_BYTES = 16;

  /** An entry, and the offset after its frame. */
  record Framed(Entry entry, int end) {}

  private EntryFormat() {}

  /** The frame, in pieces, so that the data is not copied. */
  static List<byte[]> frame(Entry entry) {
    ByteWriter fields = new ByteWriter().writeByte(TERM).writeVarLong(entry.term());
    fields.writeByte(INDEX).writeVarLong(entry.index());
    byte[] data = Objects.requireNonNullElse(entry.data(), new byte[0]);
    byte[] after = {};
    VoterSet voters = entry.voters();
    if (voters != null) {
      fields.writeByte(VOTERS).writeBytes(voters.write(new ByteWriter()).toArray());
    } else if (entry.data() == null) {
      fields.writeByte(OPENING).writeVarInt(0);
    } else {
      byte[] before = new ByteWriter().writeByte(BYTES).writeVarInt(data.length).toArray();
      after = new ByteWriter().writeByte(LEADER).writeBytes(bytesOf(entry.leader())).toArray();
      fields.writeByte(DATA).writeVarInt(before.length + data.length + after.length);
      fields.writeRaw(before, 0, before.length);
    }
    byte[] length =
        new ByteWriter().writeVarInt(fields.size() + data.length + after.length).toArray();
    List<byte[]> pieces = new ArrayList<>(List.of(length, fields.toArray(), data, after));
    CRC32C crc = new CRC32C();
    pieces.forEach(crc::update);
    pieces.add(ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array());
    return pieces;
  }

  static byte[] bytesOf(UUID leader) {
    return ByteBuffer.allocate(LEADER_BYTES)
        .putLong(leader.getMostSignificantBits())
        .putLong(leader.getLeastSignificantBits())
        .array();
  }

  /** The size of the frame that begins with these bytes. */
  static int frameBytes(byte[] start) {
    ByteReader in = new ByteReader(start);
    return in.readVarInt() + in.position() + Integer.BYTES;
  }

  /** Null unless an intact frame begins there. */
  static @Nullable Framed at(byte[] bytes, int from) {
    try {
      ByteReader in = new ByteReader(bytes, from, bytes.length);
      int length = in.readVarInt();
      int body = in.position();
      if (length == 0 || length > bytes.length - body - Integer.BYTES || bytes[body] != TERM) {
        return null;
      }
      CRC32C crc = new CRC32C();
      crc.update(bytes, from, body + length - from);
      if (ByteBuffer.wrap(bytes).getInt(body + length) != (int) crc.getValue()) return null;
      return new Framed(
          parse(new ByteReader(bytes, body, body + length)), body + length + Integer.BYTES);
    } catch (FormatException malformed) {
      return null;
    }
  }

  /** No tag of a Data field is also an Entry's, so one loop reads both. */
  private static Entry parse(ByteReader in) {
    long term = 0;
    long index = 0;
    UUID leader = Entry.UNNAMED;
    byte[] data = null;
    VoterSet voters = null;
    while (in.remaining() > 0) {
      int tag = in.readVarInt();
      switch (tag) {
        case TERM -> term = in.readVarLong();
        case INDEX -> index = in.readVarLong();
        case DATA -> {
          var _ = in.readVarInt();
          data = new byte[0];
        }
        case VOTERS -> voters = VoterSet.read(new ByteReader(in.readBytes()));
        case BYTES -> data = in.readBytes();
        case LEADER -> {
          ByteBuffer id = ByteBuffer.wrap(Arrays.copyOf(in.readBytes(), LEADER_BYTES));
          leader = new UUID(id.getLong(), id.getLong());
        }
        default -> skip(in, tag);
      }
    }
    return new Entry(term, index, leader, data, voters);
  }

  private static void skip(ByteReader in, int tag) {
    switch (tag & 7) {
      case VARINT -> in.readVarLong();
      case FIXED_64 -> in.skip(Long.BYTES);
      case SIZED -> in.skip(in.readVarInt());
      case FIXED_32 -> in.skip(Integer.BYTES);
      default -> throw new FormatException("a field has the tag " + tag);
    }
  }
}
