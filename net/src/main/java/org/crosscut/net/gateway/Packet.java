package org.crosscut.net.gateway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Sha256;
import org.crosscut.net.socket.Connection;

/**
 * A frame between two sites, version 7. The fields below are the frame's head. Signals, chunks and
 * parcels have a body too, and a {@code Holding} has its fingerprints there.
 *
 * <pre>
 * Packet = Hello | State | Signal | Holding | Chunk | Parcel | Lost | Terms | Card | Retired | Post
 *        | Farewell
 * Hello   = 0:u8 session:u64 lane:varint               first on each lane, from the dialler.
 *                                                      An extra lane's is echoed
 * State   = 1:u8 active:u8 term:varint probe:u8 Position   a body, which 0.6 overlooks, invites posts.
 *                                                      It is 1 + the extra lanes wished for, or 0
 * Signal  = 2:u8 number:varint                         its body is in {@link Shorthand}
 * Holding = 3:u8 round:varint wantsAll:u8
 * Chunk   = 4:u8 Position Part
 * Parcel  = 5:u8 round:varint Label                    a whole message, to a porter
 * Lost    = 6:u8 round:varint Fingerprint losses:varint
 * Terms   = 7:u8 leastBacklogBytes:varint
 * Card    = 9:u8 changed:u8 count:varint (host:string port:varint){count}
 * Retired = 10:u8                                      all that a retired dialler is sent
 * Post    = 11:u8                                      on lane 0, with a body
 * Farewell = 12:u8                                     last on an {@link ExtraLane}, each way
 * Part    = 0:u8 Label                                 a message, and its first bytes
 *         | 1:u8                                       the next bytes of the unfinished message
 *         | 2:u8 Label                                 a message whose body the receiver holds
 *         | 3:u8 Label porter:string                   a message whose body a porter holds
 *         | 4:u8 attempt:varint topic:string           a whole message, too short to fill a chunk
 *
 * Position    = round:varint term:varint stream:varint sequence:varint
 * Label       = attempt:varint topic:string Fingerprint
 * Fingerprint = length:varint sha256:u8{16}            the digest's first half
 * </pre>
 *
 * <p>Lane 0 of a session carries all but chunks, so that nothing waits behind bulk data. Chunks
 * take any other lane and are put back in sequence by the receiver. Signals may come by those lanes
 * too. A session may instead have one lane for all. A {@link Porter}'s lanes belong to no session.
 * They carry parcels one way, and the other way the {@code Terms}, a {@code Holding} at first and
 * one for each parcel.
 */
sealed interface Packet {
  String PROTOCOL = "crosscut-gateway/7";
  int MAX_BODY_BYTES = 1 << 20;

  int MAX_PARCEL_BYTES = 8 << 20;

  /** The lane that a porter names. */
  int PORTER_LANE = 127;

  /** The lane of a call that only leaves a {@link Card}, or one signal, not in shorthand. */
  int CARD_LANE = 125;

  /** As many fingerprints as fit in a body. */
  int MOST_HELD_BODIES = MAX_BODY_BYTES / 21;

  /** A place in one of the streams of chunks that a site's leader in {@code term} sends. */
  record Position(long round, long term, int stream, int sequence) {
    static final Position NONE = new Position(0, 0, 0, 0);

    private static final Comparator<Position> STREAMS =
        Comparator.comparingLong(Position::round)
            .thenComparingLong(Position::term)
            .thenComparingInt(Position::stream);

    Position withSequence(int other) {
      return new Position(round, term, stream, other);
    }

    boolean isInLaterStreamThan(Position other) {
      return STREAMS.compare(this, other) > 0;
    }
  }

  /** Names a body by its content. */
  record Fingerprint(int length, long high, long low) {
    static Fingerprint of(byte[] body) {
      String digest = Sha256.hexOf(body);
      return new Fingerprint(
          body.length,
          HexFormat.fromHexDigitsToLong(digest, 0, 16),
          HexFormat.fromHexDigitsToLong(digest, 16, 32));
    }
  }

  /** A message of the sender's attempt with this number. */
  record Label(int attempt, String topic, Fingerprint body) {}

  /** Says which session a new connection belongs to. */
  record Hello(long session, int lane) implements Packet {}

  /**
   * Whether the sender leads its site, and the first chunk that it lacks. A probe asks for the same
   * in return.
   *
   * @param takesPosts false from release 0.6, which would end the session at one
   * @param lanes how many extra ones the sender wishes for, or {@link Width#FIXED}
   */
  record State(
      boolean active, long term, boolean probe, Position lacks, boolean takesPosts, int lanes)
      implements Packet {}

  /** Nothing more comes by this lane, and the session goes on. */
  record Farewell() implements Packet {}

  /** A message that belongs to no round. Unlike a signal, no later one takes its place. */
  record Post(byte[] body) implements Packet {}

  /** A small message that may be lost. A session numbers its signals from 1. */
  record Signal(long number, byte[] body) implements Packet {}

  /**
   * The sender computes this round, and wants its messages. These bodies it has already.
   *
   * @param wantsAll whether it also wants, unasked, the long bodies that went to an earlier leader
   */
  record Holding(long round, boolean wantsAll, List<Fingerprint> bodies) implements Packet {
    Holding(long round, List<Fingerprint> bodies) {
      this(round, false, bodies);
    }
  }

  /** Part of a courier's message. */
  record Chunk(Position position, Part part, byte[] bytes) implements Packet {
    boolean isFull() {
      return bytes.length == Outbox.CHUNK_BYTES;
    }
  }

  /** A message that goes round the hub's leader. */
  record Parcel(long round, Label label, byte[] bytes) implements Packet {}

  /**
   * A body that the leader itself wants, since it cannot be had from its porter or has gone bad.
   *
   * @param losses how often the leader's own disk has lost it, which tells a new need from a repeat
   */
  record Lost(long round, Fingerprint body, int losses) implements Packet {}

  /** A porter takes bulk only while the bank has more than this of it queued. */
  record Terms(int leastBacklogBytes) implements Packet {
    /** A parcel may have 4 KiB. The leader's one lane would take half a minute for all weights. */
    private static final int PARCELS_A_BACKLOG = 768;

    boolean isBulk(Fingerprint body) {
      return body.length() > leastBacklogBytes / PARCELS_A_BACKLOG;
    }
  }

  /** Is sent by a leader. */
  record Carded(Card card) implements Packet {}

  /**
   * The receiver's own site has told the sender that the receiver is no longer one of its nodes.
   */
  record Retired() implements Packet {}

  /** What a chunk's bytes are. */
  sealed interface Part {}

  /** The start of a message, or all of it. */
  record Opening(Label label) implements Part {}

  /** More of the open message. */
  record Continuation() implements Part {}

  /** A whole message, named but not sent. */
  record Repeat(Label label) implements Part {}

  /**
   * A whole message, whose body the named node has acknowledged, or else {@link Detours#NOBODY}.
   */
  record Placed(Label label, String porter) implements Part {}

  default void writeTo(Connection connection) throws IOException {
    connection.write(head(), payload());
  }

  default byte[] payload() {
    return switch (this) {
      case Signal signal -> signal.body();
      case Post post -> post.body();
      case State state ->
          state.takesPosts()
              ? new ByteWriter().writeVarInt(state.lanes() + 1).toArray()
              : new byte[0];
      case Chunk chunk -> chunk.bytes();
      case Parcel parcel -> parcel.bytes();
      case Holding holding -> {
        ByteWriter out = new ByteWriter();
        holding.bodies().forEach(body -> write(out, body));
        yield out.toArray();
      }
      case Hello _, Lost _, Terms _, Carded _, Retired _, Farewell _ -> new byte[0];
    };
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
      case Holding holding ->
          out.writeByte(3).writeVarLong(holding.round()).writeBoolean(holding.wantsAll());
      case Parcel parcel -> write(out.writeByte(5).writeVarLong(parcel.round()), parcel.label());
      case Lost lost -> {
        write(out.writeByte(6).writeVarLong(lost.round()), lost.body());
        out.writeVarInt(lost.losses());
      }
      case Carded(Card card) -> card.write(out.writeByte(9));
      case Retired _ -> out.writeByte(10);
      case Post _ -> out.writeByte(11);
      case Farewell _ -> out.writeByte(12);
      case Terms terms -> out.writeByte(7).writeVarInt(terms.leastBacklogBytes());
      case Chunk chunk -> {
        write(out.writeByte(4), chunk.position());
        switch (chunk.part()) {
          case Opening(Label label)
              when !chunk.isFull() && label.body().length() == chunk.bytes().length ->
              out.writeByte(4).writeVarInt(label.attempt()).writeString(label.topic());
          case Opening part -> write(out.writeByte(0), part.label());
          case Continuation _ -> out.writeByte(1);
          case Repeat part -> write(out.writeByte(2), part.label());
          case Placed part -> {
            write(out.writeByte(3), part.label());
            out.writeString(part.porter());
          }
        }
      }
    }
    return out.toArray();
  }

  static Packet readFrom(Connection connection) throws IOException {
    Connection.Frame frame = connection.read(MAX_PARCEL_BYTES);
    return decode(frame.head(), frame.body());
  }

  static Packet decode(byte[] head, byte[] body) {
    ByteReader in = new ByteReader(head);
    int kind = in.readByte();
    Packet packet =
        switch (kind) {
          case 0 -> new Hello(in.readLong(), in.readVarInt());
          case 1 ->
              new State(
                  in.readBoolean(),
                  in.readVarLong(),
                  in.readBoolean(),
                  position(in),
                  body.length > 0,
                  body.length > 0 ? new ByteReader(body).readVarInt() - 1 : Width.FIXED);
          case 2 -> new Signal(in.readVarLong(), body);
          case 3 ->
              new Holding(in.readVarLong(), in.readBoolean(), fingerprints(new ByteReader(body)));
          case 4 -> new Chunk(position(in), part(in, body), body);
          case 5 -> new Parcel(in.readVarLong(), label(in), body);
          case 6 -> new Lost(in.readVarLong(), fingerprint(in), in.readVarInt());
          case 9 -> new Carded(Card.read(in));
          case 7 -> new Terms(in.readVarInt());
          case 10 -> new Retired();
          case 11 -> new Post(body);
          case 12 -> new Farewell();
          default -> throw new FormatException("no packet has the kind " + kind);
        };
    in.expectEnd();
    return packet;
  }

  private static void write(ByteWriter out, Position position) {
    out.writeVarLong(position.round()).writeVarLong(position.term());
    out.writeVarInt(position.stream()).writeVarInt(position.sequence());
  }

  private static void write(ByteWriter out, Label label) {
    write(out.writeVarInt(label.attempt()).writeString(label.topic()), label.body());
  }

  private static void write(ByteWriter out, Fingerprint body) {
    out.writeVarInt(body.length()).writeLong(body.high()).writeLong(body.low());
  }

  private static Position position(ByteReader in) {
    return new Position(in.readVarLong(), in.readVarLong(), in.readVarInt(), in.readVarInt());
  }

  private static Label label(ByteReader in) {
    return new Label(in.readVarInt(), in.readString(), fingerprint(in));
  }

  private static Part part(ByteReader in, byte[] body) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> new Opening(label(in));
      case 1 -> new Continuation();
      case 2 -> new Repeat(label(in));
      case 3 -> new Placed(label(in), in.readString());
      case 4 -> new Opening(new Label(in.readVarInt(), in.readString(), Fingerprint.of(body)));
      default -> throw new FormatException("expected a part kind below 5, found " + kind);
    };
  }

  private static Fingerprint fingerprint(ByteReader in) {
    return new Fingerprint(in.readVarInt(), in.readLong(), in.readLong());
  }

  private static List<Fingerprint> fingerprints(ByteReader in) {
    List<Fingerprint> bodies = new ArrayList<>();
    while (in.remaining() > 0) bodies.add(fingerprint(in));
    return bodies;
  }
}
