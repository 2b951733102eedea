package org.crosscut.protocol.groups;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * A post between a bank's leader and the hub's. The bank asks until it has an answer, so neither
 * logs any. Part 0 is the {@link Preface}, and each further one a {@link LotPage}.
 *
 * <pre>
 * Slip   = Envelope("groups.slip", 1, kind:u8 round:varint Rest)
 * Rest   = part:varint offset:varint                               0, a want
 *        | part:varint offset:varint length:varint bytes:bytes     1, a piece
 *        | reason:string                                           2, a failure
 * </pre>
 */
public sealed interface Slip {
  String FORMAT = "groups.slip";

  /** So many take a second at 2 Mbps, and heartbeats wait behind them. */
  int PIECE_BYTES = 1 << 18;

  long round();

  /** The hub answers once the groups are settled. */
  record Want(long round, int part, int offset) implements Slip {}

  /** Some of a part that has {@code length} bytes in all. */
  @SuppressWarnings("ArrayRecordComponent")
  record Piece(Want asked, int length, byte[] bytes) implements Slip {
    @Override
    public long round() {
      return asked.round;
    }
  }

  /** There will be no groups. */
  record Failure(long round, String reason) implements Slip {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    var _ =
        switch (this) {
          case Want want -> write(out.writeByte(0), want);
          case Piece piece ->
              write(out.writeByte(1), piece.asked)
                  .writeVarInt(piece.length)
                  .writeBytes(piece.bytes);
          case Failure failure ->
              out.writeByte(2).writeVarLong(round()).writeString(failure.reason);
        };
    return Envelope.seal(FORMAT, 1, out.toArray());
  }

  private static ByteWriter write(ByteWriter out, Want want) {
    return out.writeVarLong(want.round).writeVarInt(want.part).writeVarInt(want.offset);
  }

  static Slip decode(byte[] sealed) {
    ByteReader in = Envelope.read(FORMAT, 1, sealed);
    int kind = in.readByte();
    long round = in.readVarLong();
    Slip slip =
        switch (kind) {
          case 0 -> readWant(round, in);
          case 1 -> new Piece(readWant(round, in), in.readVarInt(), in.readBytes());
          case 2 -> new Failure(round, in.readString());
          default -> throw new FormatException("no slip is of kind " + kind);
        };
    in.expectEnd();
    return slip;
  }

  private static Want readWant(long round, ByteReader in) {
    return new Want(round, in.readVarInt(), in.readVarInt());
  }
}
