package org.crosscut.net.link;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.net.link.LinkRequest.Verb;
import org.crosscut.net.socket.RawSocket;

/** Cuts, heals and questions a running {@link LinkProcess}. Sites go by their numbers. */
public final class LinkControl {
  private static final int ANSWER_TIMEOUT_MILLIS = 10_000;

  private final InetSocketAddress address;
  private final String token;

  public LinkControl(InetSocketAddress address, String token) {
    this.address = address;
    this.token = token;
  }

  /** Silently stops all traffic to and from the site. Neither end sees a connection close. */
  public void cut(int site) throws IOException {
    ask(Verb.CUT, site, 0);
  }

  public void heal(int site) throws IOException {
    ask(Verb.HEAL, site, 0);
  }

  /** The sites that are cut off, ascending. */
  public List<Integer> cutSites() throws IOException {
    List<Integer> cut = new ArrayList<>();
    for (long site = -1; (site = ask(Verb.NEXT_CUT, site + 1, 0)) >= 0; ) {
      cut.add((int) site);
    }
    return cut;
  }

  /** The bytes delivered on all links, both ways, between two instants. */
  public long bytesBetween(Instant from, Instant to) throws IOException {
    return ask(Verb.BYTES_BETWEEN, from.toEpochMilli(), to.toEpochMilli());
  }

  /** The bytes delivered from one site to another since the link process started. */
  public long sent(int from, int to) throws IOException {
    return ask(Verb.SENT, from, to);
  }

  private long ask(Verb verb, long first, long second) throws IOException {
    try (RawSocket socket = new RawSocket()) {
      new LinkRequest.Command(token, verb, first, second).send(socket, address);
      socket.setSoTimeout(ANSWER_TIMEOUT_MILLIS);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      String error = in.readUTF();
      long value = in.readLong();
      if (!error.isEmpty()) throw new IOException("the link process refused: " + error);
      return value;
    }
  }
}
