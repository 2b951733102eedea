package org.crosscut.net.socket;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.crosscut.base.Room;

/**
 * Frames over mutual TLS 1.3. One thread may read while another writes.
 *
 * <pre>
 * Frame = headLength:u16 bodyLength:u32 head body      big-endian
 * </pre>
 *
 * <p>Head and body are apart so that a large body is never copied to put a header before it. The
 * caller's {@link Greeting} is in the handshake (ALPN), which costs no round trip. A listener that
 * it does not fit agrees to no protocol, sends its own as by {@code writeUTF}, and hangs up. Both
 * ends then know who the other is and what it runs, and throw {@link OtherRelease}.
 */
public final class Connection implements AutoCloseable {
  /** Above any entry of the log. Only a round's data is larger, and a node can do without that. */
  private static final int MAX_ORDINARY_BYTES = 8 << 20;

  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_HEAD_BYTES = 0xFFFF;
  private static final int TLS_RECORD_BYTES = 16 << 10;

  /** A short header that the protocol above defines, and its payload. */
  public record Frame(byte[] head, byte[] body) {}

  /** A frame whose body is still on the connection. */
  public record Opening(byte[] head, int bodyBytes) {}

  private final RawSocket socket;
  private final X509Certificate peer;
  private final DataInputStream in;
  private final DataOutputStream out;

  private Connection(
      RawSocket socket, SSLContext context, Greeting ours, boolean client, int timeoutMillis)
      throws IOException {
    this.socket = socket;
    SSLSocket tls =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(
                    socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true);
    AtomicReference<String> offered = new AtomicReference<>("");
    configure(tls, client, ours, offered);
    socket.setSoTimeout(timeoutMillis);
    try {
      tls.startHandshake();
    } catch (SSLHandshakeException e) {
      // This alert is all that an early release says, and the JDK has no type for it.
      if (!String.valueOf(e.getMessage()).contains("no_application_protocol")) throw e;
      throw new OtherRelease(null, ours, "");
    }
    peer = (X509Certificate) tls.getSession().getPeerCertificates()[0];
    in = new DataInputStream(tls.getInputStream());
    out = new DataOutputStream(new BufferedOutputStream(tls.getOutputStream(), TLS_RECORD_BYTES));
    if (tls.getApplicationProtocol().isEmpty()) {
      if (client) throw new OtherRelease(peer, ours, in.readUTF());
      tellOurs(ours.name());
      throw new OtherRelease(peer, ours, String.valueOf(offered.get()));
    }
    socket.setSoTimeout(0);
  }

  private static void configure(
      SSLSocket tls, boolean client, Greeting ours, AtomicReference<String> offered) {
    tls.setUseClientMode(client);
    SSLParameters parameters =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setApplicationProtocols(new String[] {ours.name()});
    parameters.setNeedClientAuth(true);
    tls.setSSLParameters(parameters);
    tls.setHandshakeApplicationProtocolSelector((_, theirs) -> {
      offered.set(theirs.getFirst());
      return Greeting.parse(theirs.getFirst()).filter(ours::fits).isPresent()
          ? theirs.getFirst()
          : "";
    });
  }

  private void tellOurs(String protocol) {
    try {
      out.writeUTF(protocol);
      out.flush();
    } catch (IOException _) {
      // An early release has hung up already, and the mismatch is still what the caller must hear.
    }
  }

  /** Shakes hands on a socket that this node dialled. The caller checks {@link #peer}. */
  public static Connection client(RawSocket socket, SSLContext context, Greeting ours)
      throws IOException {
    return new Connection(socket, context, ours, true, HANDSHAKE_TIMEOUT_MILLIS);
  }

  /** As {@link #client}, but waits for the other end until the socket is closed. */
  public static Connection patientClient(RawSocket socket, SSLContext context, Greeting ours)
      throws IOException {
    return new Connection(socket, context, ours, true, 0);
  }

  /** Shakes hands on a socket that this node accepted. */
  public static Connection server(RawSocket socket, SSLContext context, Greeting ours)
      throws IOException {
    return new Connection(socket, context, ours, false, HANDSHAKE_TIMEOUT_MILLIS);
  }

  /** The other end's certificate, which the context's trust has accepted. */
  public X509Certificate peer() {
    return peer;
  }

  /** Sends one frame. */
  public void write(byte[] head, byte[] body) throws IOException {
    write(head, body, 0, body.length);
  }

  /** Sends one frame whose body is part of an array. Blocks while the peer is not reading. */
  public void write(byte[] head, byte[] body, int offset, int length) throws IOException {
    if (head.length > MAX_HEAD_BYTES) {
      throw new ProtocolException("a frame's head has " + head.length + " bytes");
    }
    socket.cork();
    out.writeShort(head.length);
    out.writeInt(length);
    out.write(head);
    out.write(body, offset, length);
    out.flush();
    socket.uncork();
  }

  /** Waits for the next frame, and refuses one with a longer body before allocating it. */
  public Frame read(int maxBodyBytes) throws IOException {
    Opening frame = readOpening(maxBodyBytes);
    return new Frame(frame.head, readBody(frame.bodyBytes));
  }

  /** The same, up to the body, which must then be read or skipped. */
  public Opening readOpening(int maxBodyBytes) throws IOException {
    byte[] head = new byte[in.readUnsignedShort()];
    long length = Integer.toUnsignedLong(in.readInt());
    if (length > maxBodyBytes) {
      throw new ProtocolException("a frame of " + length + " bytes; the limit is " + maxBodyBytes);
    }
    in.readFully(head);
    return new Opening(head, (int) length);
  }

  public byte[] readBody(int length) throws IOException {
    if (length > MAX_ORDINARY_BYTES && !Room.clear(length)) {
      throw new IOException("no room in the heap for a frame of " + length + " bytes");
    }
    byte[] body = new byte[length];
    readBody(body);
    return body;
  }

  public void readBody(byte[] body) throws IOException {
    in.readFully(body);
  }

  public void skipBody(int length) throws IOException {
    in.skipNBytes(length);
  }

  /** Closes below TLS, whose own farewell would wait behind a write to a paused peer. */
  @Override
  public void close() {
    socket.close();
  }
}
