package org.crosscut.site.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a read that this voter cannot answer yet to another of its site, with the caller's own
 * token. The whole reply is that voter's, so it names one clustering and has its own stale mark.
 */
final class ReadRelay {
  private static final Logger LOG = LoggerFactory.getLogger(ReadRelay.class);

  /** Marks a relayed request, which is never passed on again. */
  private static final String RELAYED = "Crosscut-Relayed";

  private static final List<String> REPLY_HEADERS =
      List.of(
          "Content-Type",
          "ETag",
          ServedClusterings.CLUSTERING_HEADER,
          ServedClusterings.STALE_HEADER,
          ServedClusterings.BEHIND_HEADER);

  /** A reply of this size, such as a look-up's, needs no turn among the {@link Downloads}. */
  private static final int SMALL_BYTES = 1 << 16;

  private static final int CONNECT_MILLIS = 1000;
  private static final int SILENCE_MILLIS = 5000;

  private final Voter<?, ?, ?> voter;

  /** Connections are kept for reuse only among requests that name the same factory. */
  private final SSLSocketFactory sockets;

  ReadRelay(Voter<?, ?, ?> voter) {
    this.voter = voter;
    sockets = voter.node().credentials().siteContext().getSocketFactory();
  }

  /**
   * Makes a peer's reply this request's, and says whether any peer gave one. One that may be behind
   * is the last resort, and is not believed if it names an older clustering than this node has.
   */
  boolean answer(Context request) {
    if (request.header(RELAYED) != null || !request.req().getMethod().equals("GET")) {
      return false;
    }
    List<Member> behind = new ArrayList<>();
    for (Member peer : peers()) {
      if (relay(peer, request, asked -> !(isBehind(asked) && behind.add(peer)))) return true;
    }
    long least = voter.newestServed().get();
    return behind.stream()
        .anyMatch(peer -> relay(peer, request, asked -> clusteringOf(asked, least) >= least));
  }

  private boolean relay(Member peer, Context request, Predicate<HttpsURLConnection> fit) {
    try {
      HttpsURLConnection asked = ask(peer, request);
      if (asked.getResponseCode() != 503 && fit.test(asked)) {
        voter.newestServed().raise(clusteringOf(asked, 0));
        // This voter's own handler may have said so before it gave up.
        request.res().setHeader(ServedClusterings.BEHIND_HEADER, null);
        adopt(asked, request);
        return true;
      }
      // Closing the body, unlike the connection, saves the next request a handshake.
      (asked.getResponseCode() < 400 ? asked.getInputStream() : asked.getErrorStream()).close();
    } catch (IOException | URISyntaxException e) {
      LOG.debug("cannot relay a read to {}: {}", peer.name(), e.getClass().getSimpleName());
    }
    return false;
  }

  private static boolean isBehind(HttpsURLConnection asked) {
    return asked.getHeaderField(ServedClusterings.BEHIND_HEADER) != null;
  }

  /** A reply about a clustering that names none says that there is none yet. */
  private static long clusteringOf(HttpsURLConnection asked, long otherwise) {
    boolean ofLatest = asked.getURL().getPath().contains("/clusterings/latest");
    return asked.getHeaderFieldLong(ServedClusterings.CLUSTERING_HEADER, ofLatest ? 0 : otherwise);
  }

  /** The leader comes first, since it is known to be alive and is never behind. */
  private List<Member> peers() {
    NodeConfig config = voter.node().config();
    String leader = voter.log().leader().orElse("");
    return voter.node().voters().stream()
        .filter(peer -> !peer.name().equals(config.name()))
        .sorted(Comparator.comparing(peer -> !peer.name().equals(leader)))
        .toList();
  }

  private HttpsURLConnection ask(Member peer, Context request)
      throws IOException, URISyntaxException {
    String query = request.queryString() == null ? "" : "?" + request.queryString();
    URI origin = new URI("https", null, peer.host(), peer.httpPort(), null, null, null);
    URL url = new URI(origin + request.req().getRequestURI() + query).toURL();
    HttpsURLConnection asked = (HttpsURLConnection) url.openConnection(Proxy.NO_PROXY);
    asked.setSSLSocketFactory(sockets);
    asked.setConnectTimeout(CONNECT_MILLIS);
    asked.setReadTimeout(SILENCE_MILLIS);
    asked.setInstanceFollowRedirects(false);
    asked.setRequestProperty("Authorization", request.header("Authorization"));
    asked.setRequestProperty(RELAYED, voter.node().config().name());
    return asked;
  }

  private static void adopt(HttpsURLConnection asked, Context request) throws IOException {
    int status = asked.getResponseCode();
    InputStream body = status < 400 ? asked.getInputStream() : asked.getErrorStream();
    request.status(status);
    for (String name : REPLY_HEADERS) {
      String value = asked.getHeaderField(name);
      if (value != null) request.header(name, value);
    }
    Call call = Call.of(request);
    long clustering = asked.getHeaderFieldLong(ServedClusterings.CLUSTERING_HEADER, 0);
    if (clustering > 0) call.aboutRound(clustering);
    long length = asked.getContentLengthLong();
    if (length >= 0 && length <= SMALL_BYTES) {
      try (body) {
        request.result(body.readAllBytes());
      }
      return;
    }
    call.download =
        out -> {
          try (body) {
            body.transferTo(out);
          }
        };
  }
}
