package org.crosscut.net.socket;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.function.LongConsumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A TCP socket that counts the bytes that pass through it, and so all that TLS adds. */
public final class RawSocket extends Socket {
  /** Short, so that a fresh try follows soon after a partition heals. */
  public static final int CONNECT_TIMEOUT_MILLIS = 2_500;

  /** TLS would otherwise make a system call for each 16 KB record, and two to read one. */
  private static final int BUFFER_BYTES = 64 << 10;

  private static final int SMALL_BUFFER_BYTES = 2 << 10;
  private static final int MAX_GREETING_BYTES = 8 << 10;

  private static final int KEEPALIVE_SECONDS = 3;

  /** Under the 30 s after which some networks forget an idle path. */
  private static final int RARE_KEEPALIVE_SECONDS = 20;

  private static final int KEEPALIVE_PROBES = 5;

  private final Tally sent = new Tally();
  private final Tally received = new Tally();
  private @Nullable InputStream input;
  private @Nullable OutputStream output;
  private volatile boolean corked;
  private int bufferBytes = BUFFER_BYTES;

  /** An unconnected socket. */
  public RawSocket() {
    super(Proxy.NO_PROXY);
  }

  /** Connects, looking the host up afresh because a replaced machine may have a new address. */
  public void dial(InetSocketAddress address) throws IOException {
    connect(
        new InetSocketAddress(address.getHostString(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
    tune();
  }

  /** Sends without delay, and has the kernel notice a peer that vanished while all was idle. */
  void tune() throws IOException {
    setTcpNoDelay(true);
    setKeepAlive(true);
    if (supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
      setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
      setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEPALIVE_PROBES);
    }
  }

  /** For a node that has hundreds of idle connections: frequent probes took a tenth of its core. */
  public void probeRarely() throws IOException {
    if (supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      setOption(ExtendedSocketOptions.TCP_KEEPIDLE, RARE_KEEPALIVE_SECONDS);
    }
  }

  /** For such a node too, before the first use: saves 124 KiB, for a system call a record. */
  public synchronized void useSmallBuffers() {
    bufferBytes = SMALL_BUFFER_BYTES;
  }

  /** Tells the given totals of this socket's bytes, past and future. */
  public void chargeTo(LongConsumer sentTotal, LongConsumer receivedTotal) {
    sent.moveTo(sentTotal);
    received.moveTo(receivedTotal);
  }

  /**
   * Whether the other end has sent no more than a greeting, and has not hung up. The greeting stays
   * unread.
   */
  public boolean awaitsAnswer() throws IOException {
    InputStream in = getInputStream();
    in.mark(MAX_GREETING_BYTES);
    setSoTimeout(1);
    try {
      in.readNBytes(MAX_GREETING_BYTES);
      return false;
    } catch (SocketTimeoutException e) {
      in.reset();
      setSoTimeout(0);
      return true;
    }
  }

  /** Writes bytes meant for the local link process, which never leave the site. */
  public OutputStream uncountedOutput() throws IOException {
    return super.getOutputStream();
  }

  /** Reads the local link process's answer, likewise. */
  public InputStream uncountedInput() throws IOException {
    return super.getInputStream();
  }

  @Override
  public synchronized InputStream getInputStream() throws IOException {
    if (input == null) {
      InputStream counted =
          new FilterInputStream(super.getInputStream()) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
              int count = in.read(into, offset, length);
              received.add(Math.max(0, count));
              return count;
            }
          };
      input = new BufferedInputStream(counted, bufferBytes);
    }
    return input;
  }

  @Override
  public synchronized OutputStream getOutputStream() throws IOException {
    if (output == null) {
      OutputStream counted =
          new FilterOutputStream(super.getOutputStream()) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              // First, since a write that fails may have sent some.
              sent.add(length);
              out.write(bytes, offset, length);
            }
          };
      output =
          new BufferedOutputStream(counted, bufferBytes) {
            @Override
            public void flush() throws IOException {
              if (!corked) super.flush();
            }
          };
    }
    return output;
  }

  /** While corked, flushes are ignored: TLS flushes after every record of a large frame. */
  void cork() {
    corked = true;
  }

  void uncork() throws IOException {
    corked = false;
    getOutputStream().flush();
  }

  /** Closes at once, which wakes any thread that is blocked on this socket. */
  @Override
  public void close() {
    try {
      super.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(RawSocket.class).debug("closing {}", this, e);
    }
  }

  /** A count that is kept apart until the handshake shows whose total it belongs to. */
  private static final class Tally {
    private long unowned;
    private LongConsumer total = bytes -> unowned += bytes;

    synchronized void add(long bytes) {
      total.accept(bytes);
    }

    synchronized void moveTo(LongConsumer owner) {
      owner.accept(unowned);
      total = owner;
    }
  }
}
