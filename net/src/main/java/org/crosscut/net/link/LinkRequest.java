package org.crosscut.net.link;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import org.crosscut.net.socket.RawSocket;

/**
 * The first bytes of a connection to the link process, version 3. Numbers are big-endian, and a
 * string is a u16 length and modified UTF-8.
 *
 * <pre>
 * Request = version:u8 (Dial | Command)
 * Dial    = 0:u8 from:u16 to:u16 port:u16 sole:u8
 * Command = 1:u8 token:string verb:u8 first:i64 second:i64
 *
 * the answer to a Dial    = 1:u8, after which bytes flow both ways; or the connection closes
 * the answer to a Command = error:string value:i64       the error is empty on success
 * </pre>
 */
public sealed interface LinkRequest {
  int VERSION = 3;
  int CONNECTED = 1;

  /**
   * Asks to be connected to one voter of another site, by its gateway's port.
   *
   * @param sole whether it takes the place of the last such call, which its caller has given up
   */
  record Dial(int from, int to, int port, boolean sole) implements LinkRequest {
    /** Connects the socket through the link process, failing as a direct connection would. */
    public void open(RawSocket socket, InetSocketAddress link) throws IOException {
      send(socket, link);
      if (socket.uncountedInput().read() != CONNECTED) {
        throw new ConnectException("port " + port + " of site " + to + " is not listening");
      }
    }
  }

  /** An order or a question from {@link LinkControl}. */
  record Command(String token, Verb verb, long first, long second) implements LinkRequest {}

  /** What a command asks, and what its two numbers mean. */
  enum Verb {
    /** A site. */
    CUT,
    /** A site. */
    HEAL,
    /** A number; the value is the first site from there on that is cut off, or -1. */
    NEXT_CUT,
    /** Two times, in milliseconds since 1970. */
    BYTES_BETWEEN,
    /** A sender and a receiver. */
    SENT
  }

  /**
   * Keeps the kernel's buffers small on either side of the link process. Otherwise megabytes that a
   * gateway counts as sent would still be waiting to enter a slow or cut link.
   */
  static void limitBuffers(RawSocket socket) throws IOException {
    int bytes = 192 << 10;
    socket.setSendBufferSize(bytes);
    socket.setReceiveBufferSize(bytes);
  }

  /** Connects to the link process and sends this request. */
  default void send(RawSocket socket, InetSocketAddress link) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(VERSION);
    switch (this) {
      case Dial dial -> {
        out.writeByte(0);
        out.writeShort(dial.from());
        out.writeShort(dial.to());
        out.writeShort(dial.port());
        out.writeBoolean(dial.sole());
      }
      case Command command -> {
        out.writeByte(1);
        out.writeUTF(command.token());
        out.writeByte(command.verb().ordinal());
        out.writeLong(command.first());
        out.writeLong(command.second());
      }
    }
    limitBuffers(socket);
    socket.dial(link);
    socket.setSoTimeout(RawSocket.CONNECT_TIMEOUT_MILLIS);
    bytes.writeTo(socket.uncountedOutput());
  }

  /** Reads a request, and not a byte more. */
  static LinkRequest read(DataInputStream in) throws IOException {
    int version = in.readUnsignedByte();
    if (version != VERSION) {
      throw new ProtocolException("expected version " + VERSION + ", found " + version);
    }
    if (in.readUnsignedByte() == 0) {
      return new Dial(
          in.readUnsignedShort(), in.readUnsignedShort(), in.readUnsignedShort(), in.readBoolean());
    }
    String token = in.readUTF();
    int verb = in.readUnsignedByte();
    if (verb >= Verb.values().length) throw new ProtocolException("unknown verb " + verb);
    return new Command(token, Verb.values()[verb], in.readLong(), in.readLong());
  }
}
