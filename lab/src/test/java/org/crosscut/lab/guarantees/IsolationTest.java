package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509KeyManager;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.RawSocket;
import org.crosscut.net.tls.Credentials;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.keys.KeyWatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One site's tokens and certificate open nothing at another, on a running cluster. */
class IsolationTest {
  private static final String LATEST = "/v1/clusterings/latest";
  private static final String RPC_PROTOCOL = "crosscut-rpc/1";
  private static final int WAIT_MILLIS = 5000;
  private static final List<String> SHARED_PAGES =
      List.of(
          "/v1/status",
          "/v1/token",
          "/v1/audit",
          "/metrics",
          LATEST,
          LATEST + "/summary",
          LATEST + "/clusters/0",
          LATEST + "/clusters",
          LATEST + "/candidates");

  private static Scene scene;
  private static ClusterFile file;

  @BeforeAll
  static void publish() {
    scene = new Scene(ClusterSpec.of(Scene.BANKS, 1).withAudit(true));
    scene.ingest(Scene.payments(2000, Scene.BANKS.size()), 0);
    scene.round();
    file = scene.client().file();
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @Test
  void aTokenOpensEveryCallAtItsOwnSiteAndNoneAtAnother() throws IOException {
    for (String site : file.sites().keySet()) {
      for (Request request : calls(site)) {
        for (String holder : file.sites().keySet()) {
          ClusterFile.Site own = file.site(holder);
          if (holder.equals(site)) {
            assertTrue(ask(site, own.token(), request).succeeded(), request.path());
            continue;
          }
          for (String token :
              Stream.concat(Stream.of(own.token()), own.roleTokens().values().stream()).toList()) {
            assertEquals(
                401, ask(site, token, request).status(), holder + " at " + site + request.path());
          }
        }
      }
    }
  }

  @Test
  void theHubHasNoCallThatNamesAnAccount() throws IOException {
    for (String page : accountPages("bank0")) {
      assertEquals(404, ask("hub", file.site("hub").token(), Request.get(page)).status(), page);
    }
  }

  @Test
  void aNodeTakesCallsOnlyWithACertificateOfItsOwnSite() throws Exception {
    assertTrue(isAdmitted("bank0", "bank0"));
    for (String site : file.sites().keySet()) {
      for (String holder : file.sites().keySet()) {
        assertTrue(holder.equals(site) || !isAdmitted(site, holder), holder + " at " + site);
      }
    }
  }

  @Test
  void aBankHasItsOwnSecretAndTheHubHasNone() throws IOException {
    Set<String> secrets = new HashSet<>();
    for (String bank : Scene.BANKS) {
      secrets.add(
          Files.readString(Path.of(config(bank).keys(), NodeConfig.SECRET_FILE), ISO_8859_1));
    }
    assertEquals(Scene.BANKS.size(), secrets.size());
    assertFalse(Files.exists(Path.of(config("hub").keys(), NodeConfig.SECRET_FILE)));
  }

  private static List<Request> calls(String site) {
    boolean hub = site.equals("hub");
    List<String> own =
        hub
            ? List.of("/v1/rounds", "/v1/rounds/1", LATEST + "/audit/sparsifier")
            : accountPages(site);
    Request post =
        hub
            ? Request.postJson("/v1/rounds", RoundRequest.of(Scene.K))
            : Request.transfers(
                "empty", "from_bank,from_account,to_bank,to_account,amount\n".getBytes(UTF_8));
    return Stream.concat(
            Stream.concat(SHARED_PAGES.stream(), own.stream()).map(Request::get), Stream.of(post))
        .toList();
  }

  private static List<String> accountPages(String bank) {
    String labels = scene.client().site(bank).send(Request.get(LATEST + "/labels")).orFail().text();
    String account = labels.lines().skip(1).findFirst().orElseThrow().split(",", -1)[1];
    return List.of(
        LATEST + "/labels",
        LATEST + "/accounts/" + account,
        LATEST + "/accounts?account=" + account,
        LATEST + "/members",
        LATEST + "/audit/pseudonyms",
        "/v1/reconciliation");
  }

  private static Reply ask(String site, String token, Request request) throws IOException {
    ClusterFile.Site real = file.site(site);
    var withToken = new ClusterFile.Site(real.ca(), token, Map.of(), real.nodes(), List.of());
    try (SiteClient client = new SiteClient(scene.client().folder(), site, withToken)) {
      return client.ask(site + "-1", request);
    }
  }

  /** A node hangs up on a stranger, and waits for the first call of one that it admits. */
  private static boolean isAdmitted(String site, String holder) throws Exception {
    NodeConfig target = config(site);
    Credentials own = KeyWatch.load(target);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(
        new KeyManager[] {new Insistent(KeyWatch.load(config(holder)).keyManager())},
        new TrustManager[] {own.siteTrust()},
        null);
    try (RawSocket socket = new RawSocket()) {
      socket.dial(new InetSocketAddress(target.self().host(), target.self().rpcPort()));
      try {
        Connection connection = Connection.client(socket, context, own.inSite(RPC_PROTOCOL));
        socket.setSoTimeout(WAIT_MILLIS);
        connection.read(0);
        return true;
      } catch (IOException e) {
        return e instanceof SocketTimeoutException;
      }
    }
  }

  private static NodeConfig config(String site) {
    return NodeConfig.read(scene.cluster().folder().config(site + "-1"));
  }

  /**
   * Shows its certificate even if the server asks for another authority's, as the JDK would not.
   */
  private record Insistent(X509KeyManager keys) implements X509KeyManager {
    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return keys.chooseClientAlias(types, null, socket);
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return keys.getClientAliases(type, null);
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return keys.chooseServerAlias(type, issuers, socket);
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return keys.getServerAliases(type, issuers);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return keys.getCertificateChain(alias);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return keys.getPrivateKey(alias);
    }
  }
}
