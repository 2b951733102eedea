package org.crosscut.net.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.net.raft.Message.Append;
import org.crosscut.net.raft.Message.Ask;
import org.crosscut.net.raft.Message.Ballot;
import org.crosscut.net.raft.Message.Barrier;
import org.crosscut.net.raft.Message.Beat;
import org.crosscut.net.raft.Message.Confirmed;
import org.crosscut.net.raft.Message.Failed;
import org.crosscut.net.raft.Message.Pulse;
import org.crosscut.net.raft.Message.Pulsed;
import org.crosscut.net.raft.Message.Resigned;
import org.crosscut.net.raft.Message.Stamped;
import org.crosscut.net.raft.Message.Stored;
import org.crosscut.net.raft.Message.Told;
import org.crosscut.net.raft.Message.Vote;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Message} on the wire: a tag, and then the record's components in order. Numbers are
 * signed varlongs, a list is led by its count, and an optional value by a flag. Version 1:
 *
 * <pre>
 * raft.1   Message  →  Message
 * Entry  = term index (1:u8 leader:u64{2} data:bytes | 0:u8 [VoterSet])
 * </pre>
 */
final class MessageFormat {
  static final String METHOD = "raft.1";

  private static final int SMALL_BYTES = 256;

  private MessageFormat() {}

  static byte[] encode(Message message) {
    int bytes = SMALL_BYTES;
    if (message instanceof Stamped(var _, Append append)) {
      bytes += append.entries().stream().mapToInt(Entry::costBytes).sum();
    }
    return write(new ByteWriter(bytes), message).toArray();
  }

  static Message decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Message message = read(in);
    in.expectEnd();
    return message;
  }

  private static ByteWriter write(ByteWriter out, Message message) {
    return switch (message) {
      case Stamped(Stamp stamp, Message call) ->
          write(
              out.writeByte(1).writeString(stamp.generation()).writeString(stamp.premise()), call);
      case Vote(long term, Position last, boolean trial, boolean vacated) ->
          last.write(out.writeByte(2).writeSignedVarLong(term))
              .writeBoolean(trial)
              .writeBoolean(vacated);
      case Ballot(long term, boolean granted) ->
          out.writeByte(3).writeSignedVarLong(term).writeBoolean(granted);
      case Append(long term, Position previous, List<Entry> entries, long committedIndex) ->
          writeEntries(previous.write(out.writeByte(4).writeSignedVarLong(term)), entries)
              .writeSignedVarLong(committedIndex);
      case Beat(long term, boolean behind) ->
          out.writeByte(5).writeSignedVarLong(term).writeBoolean(behind);
      case Stored(long term, boolean matches, long nextIndex, long durableIndex) ->
          out.writeByte(6)
              .writeSignedVarLong(term)
              .writeBoolean(matches)
              .writeSignedVarLong(nextIndex)
              .writeSignedVarLong(durableIndex);
      case Resigned(long term, String heir) ->
          out.writeByte(7).writeSignedVarLong(term).writeString(heir);
      case Barrier() -> out.writeByte(8);
      case Confirmed(long index) -> out.writeByte(9).writeSignedVarLong(index);
      case Ask() -> out.writeByte(10);
      case Told(Report report, Surety surety, VoterSet voters) ->
          voters.write(writeSurety(out.writeByte(11).writeBytes(report.encode()), surety));
      case Pulse(boolean admitted, Surety surety, long token, VoterSet voters) ->
          writeVoters(
              writeSurety(out.writeByte(12).writeBoolean(admitted), surety)
                  .writeSignedVarLong(token),
              voters);
      case Pulsed(long token, boolean loading, boolean fit, String obstacle, VoterSet voters) ->
          writeVoters(
              out.writeByte(13)
                  .writeSignedVarLong(token)
                  .writeBoolean(loading)
                  .writeBoolean(fit)
                  .writeString(obstacle),
              voters);
      case Failed(String reason, var _) -> out.writeByte(14).writeString(reason);
    };
  }

  private static Message read(ByteReader in) {
    int tag = in.readByte();
    return switch (tag) {
      case 1 -> new Stamped(new Stamp(in.readString(), in.readString()), read(in));
      case 2 ->
          new Vote(in.readSignedVarLong(), Position.read(in), in.readBoolean(), in.readBoolean());
      case 3 -> new Ballot(in.readSignedVarLong(), in.readBoolean());
      case 4 ->
          new Append(
              in.readSignedVarLong(), Position.read(in), readEntries(in), in.readSignedVarLong());
      case 5 -> new Beat(in.readSignedVarLong(), in.readBoolean());
      case 6 ->
          new Stored(
              in.readSignedVarLong(),
              in.readBoolean(),
              in.readSignedVarLong(),
              in.readSignedVarLong());
      case 7 -> new Resigned(in.readSignedVarLong(), in.readString());
      case 8 -> new Barrier();
      case 9 -> new Confirmed(in.readSignedVarLong());
      case 10 -> new Ask();
      case 11 -> new Told(Report.decode(in.readBytes()), readSurety(in), VoterSet.read(in));
      case 12 ->
          new Pulse(in.readBoolean(), readSurety(in), in.readSignedVarLong(), readVoters(in));
      case 13 ->
          new Pulsed(
              in.readSignedVarLong(),
              in.readBoolean(),
              in.readBoolean(),
              in.readString(),
              readVoters(in));
      case 14 -> new Failed(in.readString());
      default -> throw new FormatException("no message between voters has the tag " + tag);
    };
  }

  private static ByteWriter writeEntries(ByteWriter out, List<Entry> entries) {
    out.writeVarInt(entries.size());
    for (Entry entry : entries) {
      byte[] data = entry.data();
      out.writeSignedVarLong(entry.term())
          .writeSignedVarLong(entry.index())
          .writeBoolean(data != null);
      if (data == null) {
        writeVoters(out, entry.voters());
        continue;
      }
      out.writeLong(entry.leader().getMostSignificantBits());
      out.writeLong(entry.leader().getLeastSignificantBits()).writeBytes(data);
    }
    return out;
  }

  private static List<Entry> readEntries(ByteReader in) {
    List<Entry> entries = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      long term = in.readSignedVarLong();
      long index = in.readSignedVarLong();
      entries.add(
          in.readBoolean()
              ? new Entry(term, index, new UUID(in.readLong(), in.readLong()), in.readBytes())
              : Entry.seating(term, index, readVoters(in)));
    }
    return entries;
  }

  private static ByteWriter writeSurety(ByteWriter out, @Nullable Surety surety) {
    out.writeBoolean(surety != null);
    return surety == null ? out : surety.last().write(out.writeSignedVarLong(surety.term()));
  }

  private static @Nullable Surety readSurety(ByteReader in) {
    return in.readBoolean() ? new Surety(in.readSignedVarLong(), Position.read(in)) : null;
  }

  private static ByteWriter writeVoters(ByteWriter out, @Nullable VoterSet voters) {
    out.writeBoolean(voters != null);
    return voters == null ? out : voters.write(out);
  }

  private static @Nullable VoterSet readVoters(ByteReader in) {
    return in.readBoolean() ? VoterSet.read(in) : null;
  }
}
