package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.net.socket.Connection;

/**
 * A frame between two sites, version 3. The fields below are the frame's head. Only signals and
 * chunks have a body.
 *
 * <pre>
 * Packet = Hello | State | Signal | Holding | Chunk
 * Hello   = 0:u8 session:u64 lane:varint               first on each lane, from the dialler
 * State   = 1:u8 active:u8 term:varint probe:u8 Position
 * Signal  = 2:u8 number:varint
 * Holding = 3:u8 round:varint count:varint Fingerprint{count}
 * Chunk   = 4:u8 Position Part
 * Part    = 0:u8 topic:string length:varint            a message, and its first bytes
 *         | 1:u8                                       its next bytes
 *         | 2:u8 topic:string Fingerprint              a message whose body the receiver holds
 *
 * Position    = round:varint attempt:varint term:varint sequence:varint
 * Fingerprint = length:varint sha256:u8{32}
 * </pre>
 *
 * <p>Lane 0 of a session carries all but chunks, so that nothing waits behind bulk data. Chunks
 * take any other lane and are put back in sequence by the receiver. Signals may come by those lanes
 * too.
 */
sealed interface Packet {
  String PROTOCOL = "crosscut-gateway/3";
  int MAX_BODY_BYTES = 1 << 20;
  int DIGEST_BYTES = 32;

  /** A place in the chunks that a site's leader in {@code term} sends during an attempt. */
  record Position(Stamp stamp, long term, int sequence) {}

  /** Names a body. The digest is in hexadecimal. */
  record Fingerprint(int length, String digest) {}

  /** Says which session a new connection belongs to. */
  record Hello(long session, int lane) implements Packet {}

  /**
   * Whether the sender leads its site, and the first chunk that it lacks. A probe asks for the same
   * in return.
   */
  record State(boolean active, long term, boolean probe, Position lacks) implements Packet {}

  /** A small message that may be lost. A session numbers its signals from 1. */
  record Signal(long number, byte[] body) implements Packet {}

  /** Bodies of this round that need not be sent again. */
  record Holding(long round, List<Fingerprint> bodies) implements Packet {}

  /** Part of a courier's message: {@code length} bytes of {@code bytes}, from {@code offset}. */
  record Chunk(Position position, Part part, byte[] bytes, int offset, int length)
      implements Packet {
    boolean isFull() {
      return length == Outbox.CHUNK_BYTES;
    }
  }

  /** What a chunk's bytes are. */
  sealed interface Part {}

  /** The start of a message of {@code length} bytes. */
  record Opening(String topic, int length) implements Part {}

  /** More of the open message. */
  record Continuation() implements Part {}

  /** A whole message, named but not sent. */
  record Repeat(String topic, Fingerprint body) implements Part {}

  default void writeTo(Connection connection) throws IOException {
    switch (this) {
      case Signal signal -> connection.write(head(), signal.body());
      case Chunk chunk -> connection.write(head(), chunk.bytes(), chunk.offset(), chunk.length());
      default -> connection.write(head(), new byte[0]);
    }
  }

  default byte[] head() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Hello hello -> out.writeByte(0).writeLong(hello.session()).writeVarInt(hello.lane());
      case State state -> {
        out.writeByte(1).writeBoolean(state.active()).writeVarLong(state.term());
        write(out.writeBoolean(state.probe()), state.lacks());
      }
      case Signal signal -> out.writeByte(2).writeVarLong(signal.number());
      case Holding holding -> {
        out.writeByte(3).writeVarLong(holding.round()).writeVarInt(holding.bodies().size());
        holding.bodies().forEach(body -> write(out, body));
      }
      case Chunk chunk -> {
        write(out.writeByte(4), chunk.position());
        switch (chunk.part()) {
          case Opening part ->
              out.writeByte(0).writeString(part.topic()).writeVarInt(part.length());
          case Continuation _ -> out.writeByte(1);
          case Repeat part -> write(out.writeByte(2).writeString(part.topic()), part.body());
        }
      }
    }
    return out.toArray();
  }

  static Packet readFrom(Connection connection) throws IOException {
    Connection.Frame frame = connection.read(MAX_BODY_BYTES);
    return decode(frame.head(), frame.body());
  }

  static Packet decode(byte[] head, byte[] body) {
    ByteReader in = new ByteReader(head);
    int kind = in.readByte();
    Packet packet =
        switch (kind) {
          case 0 -> new Hello(in.readLong(), in.readVarInt());
          case 1 -> new State(in.readBoolean(), in.readVarLong(), in.readBoolean(), position(in));
          case 2 -> new Signal(in.readVarLong(), body);
          case 3 -> new Holding(in.readVarLong(), fingerprints(in));
          case 4 -> new Chunk(position(in), part(in), body, 0, body.length);
          default -> throw new FormatException("expected a packet kind below 5, found " + kind);
        };
    in.expectEnd();
    return packet;
  }

  private static void write(ByteWriter out, Position position) {
    out.writeVarLong(position.stamp().round()).writeVarInt(position.stamp().attempt());
    out.writeVarLong(position.term()).writeVarInt(position.sequence());
  }

  private static void write(ByteWriter out, Fingerprint body) {
    out.writeVarInt(body.length());
    out.writeRaw(HexFormat.of().parseHex(body.digest()), 0, DIGEST_BYTES);
  }

  private static Position position(ByteReader in) {
    return new Position(
        new Stamp(in.readVarLong(), in.readVarInt()), in.readVarLong(), in.readVarInt());
  }

  private static Part part(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> new Opening(in.readString(), in.readVarInt());
      case 1 -> new Continuation();
      case 2 -> new Repeat(in.readString(), fingerprint(in));
      default -> throw new FormatException("expected a part kind below 3, found " + kind);
    };
  }

  private static Fingerprint fingerprint(ByteReader in) {
    return new Fingerprint(in.readVarInt(), HexFormat.of().formatHex(in.readRaw(DIGEST_BYTES)));
  }

  private static List<Fingerprint> fingerprints(ByteReader in) {
    List<Fingerprint> bodies = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) bodies.add(fingerprint(in));
    return bodies;
  }
}
