package org.crosscut.client.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.site.http.NodeStatus;
import org.crosscut.site.http.VoterList;
import org.jspecify.annotations.Nullable;

/**
 * Talks to one site. It stays with a node while that node answers, and moves on when it does not.
 * Thread-safe.
 */
public final class SiteClient implements AutoCloseable {
  /** Long enough for an election, or for a site's only node to restart. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LIFE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(25);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(400);
  private static final int UNAUTHORIZED = 401;
  private static final int UNAVAILABLE = 503;

  private final String site;
  private final Certificate authority;
  private volatile String token;
  private final VoterUrls urls;
  private final HttpClient http;
  private final Supplier<Optional<ClusterFile.Site>> reread;
  private final AtomicReference<String> preferred = new AtomicReference<>("");

  private final Lookout lookout = new Lookout(this::isLeftBehind);
  private final Path folder;
  private volatile @Nullable LastReceipt lastReceipt;

  /**
   * @param folder the cluster's, against which a relative certificate path is resolved
   */
  public SiteClient(Path folder, String site, ClusterFile.Site entry) {
    this(folder, site, entry, () -> Optional.of(entry));
  }

  /**
   * {@code reread} gives the site's entry as it is now, and is asked when no node answers or the
   * token is refused.
   */
  SiteClient(
      Path folder,
      String site,
      ClusterFile.Site entry,
      Supplier<Optional<ClusterFile.Site>> reread) {
    this.reread = reread;
    this.site = site;
    this.folder = folder;
    token = entry.token();
    urls = new VoterUrls(entry);
    Path certificate = folder.resolve(entry.ca());
    SSLContext tls;
    try (InputStream pem = Files.newInputStream(certificate)) {
      authority = CertificateFactory.getInstance("X.509").generateCertificate(pem);
      tls = trusting(authority);
    } catch (IOException | GeneralSecurityException e) {
      throw new Failure("cannot read the certificate " + certificate + " (" + e + ").", e);
    }
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(CONNECT_TIMEOUT)
            .sslContext(tls)
            .build();
  }

  private static SSLContext trusting(Certificate authority)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("site", authority);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  public String site() {
    return site;
  }

  /** From now on, batches show the bank the last receipt that was given to this folder. */
  public void keepReceipts(Reporter reporter) {
    lastReceipt = new LastReceipt(folder, site, reporter);
  }

  /** Tells the site from its namesake in another consortium, and outlasts a restore. */
  public byte[] publicKey() {
    return authority.getPublicKey().getEncoded();
  }

  /** The names of the nodes that answer HTTP. */
  public List<String> nodes() {
    return urls.listed();
  }

  void relist(ClusterFile.Site entry) {
    urls.list(entry);
  }

  /** Asks one node, once. After an exception, a POST may or may not have taken effect. */
  public Reply ask(String node, Request request) throws IOException {
    return ask(node, request, false);
  }

  private Reply ask(String node, Request request, boolean watched) throws IOException {
    LastReceipt kept = lastReceipt;
    if (kept == null) return exchange(node, request, null, watched);
    Request sent = kept.addTo(request);
    Reply reply = exchange(node, sent, null, watched);
    kept.hear(sent, reply);
    return reply;
  }

  /** {@link #send(Request, Duration)} with the usual {@link #PATIENCE}. */
  public Reply send(Request request) {
    return send(request, PATIENCE);
  }

  /**
   * Asks node after node, each at least once, until one gives an answer other than 503. One that
   * says that it may be behind is believed only if no other does better. The request must be safe
   * to repeat.
   *
   * @return that answer, or a 503 if there was nothing better within {@code patience}
   * @throws Failure if no node answered at all
   */
  public Reply send(Request request, Duration patience) {
    return retry(request, null, patience);
  }

  /** Like {@link #send(Request)}, but a successful reply's body replaces {@code file}. */
  public Reply download(String path, Path file) {
    return retry(Request.get(path), file, PATIENCE);
  }

  /** A node's health; empty if it does not answer. */
  public Optional<NodeStatus> status(String node) {
    try {
      return askStatus(node);
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  /** As {@link #status}, but tells a refused token or certificate from silence. */
  public Probe probe(String node) {
    try {
      return new Probe(askStatus(node), Optional.empty());
    } catch (IOException e) {
      return new Probe(Optional.empty(), certificateFault(e));
    } catch (Failure refused) {
      return new Probe(Optional.empty(), Optional.ofNullable(refused.getMessage()));
    }
  }

  private Optional<NodeStatus> askStatus(String node) throws IOException {
    Reply reply = ask(node, Request.get("/v1/status").withTimeout(STATUS_TIMEOUT));
    return reply.status() == UNAVAILABLE
        ? Optional.empty()
        : Optional.of(reply.orFail().as(NodeStatus.class));
  }

  /** Whether the node shows no life, and the site goes on under another. A busy leader is kept. */
  private boolean isLeftBehind(String node) {
    try {
      ask(node, Request.get("/livez").withTimeout(LIFE_TIMEOUT));
      return false;
    } catch (IOException silent) {
      return urls.all().stream()
          .filter(other -> !other.equals(node))
          .anyMatch(other -> status(other).filter(NodeStatus::leads).isPresent());
    }
  }

  /** Whether any node says that it is. */
  boolean isReady() {
    return nodes().stream().anyMatch(node -> status(node).filter(NodeStatus::ready).isPresent());
  }

  /**
   * The health of whichever node is first to say that it is ready. A silent one delays no other.
   */
  Optional<NodeStatus> readyStatus() {
    CompletableFuture<Optional<NodeStatus>> first = new CompletableFuture<>();
    CompletableFuture<?>[] asked =
        nodes().stream()
            .map(node ->
                CompletableFuture.runAsync(
                    () ->
                        probe(node)
                            .status()
                            .filter(NodeStatus::ready)
                            .ifPresent(ready -> first.complete(Optional.of(ready))),
                    Thread::startVirtualThread))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(asked).whenComplete((_, _) -> first.complete(Optional.empty()));
    return first.join();
  }

  /** The node that says that it leads. Later requests go there first, which saves them a hop. */
  public Optional<String> findLeader() {
    Optional<String> leader =
        nodes().stream()
            .filter(node -> status(node).filter(NodeStatus::leads).isPresent())
            .findAny();
    leader.ifPresent(preferred::set);
    return leader;
  }

  private Reply retry(Request request, @Nullable Path file, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    Duration pause = FIRST_PAUSE;
    while (true) {
      Reply unavailable = null;
      Reply behind = null;
      String silence = "";
      List<String> nodes = urls.all();
      String favourite = preferred.get();
      int first = Math.max(0, nodes.indexOf(favourite));
      for (int step = 0; step < nodes.size(); step++) {
        int index = (first + step) % nodes.size();
        try {
          Request asked = behind == null ? request : request.withTimeout(STATUS_TIMEOUT);
          Reply reply =
              file == null
                  ? ask(nodes.get(index), asked, nodes.size() > 1)
                  : save(nodes.get(index), asked, file);
          if (reply.status() == UNAVAILABLE) {
            unavailable = reply;
          } else if (file == null && reply.mayBeBehind()) {
            behind = behind == null || reply.clustering() > behind.clustering() ? reply : behind;
          } else {
            preferred.compareAndSet(favourite, nodes.get(index));
            return reply;
          }
        } catch (IOException e) {
          silence = urls.of(nodes.get(index)) + ": " + describe(e);
        }
      }
      if (behind != null) {
        return behind;
      }
      if (System.nanoTime() - deadline > 0) {
        if (unavailable == null) {
          throw new Failure("no node of %s answers (%s). See 'status'.".formatted(site, silence));
        }
        return unavailable;
      }
      if (unavailable == null) reread.get().ifPresent(this::relist);
      Tasks.sleep(pause);
      pause = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(2) : pause;
    }
  }

  private Reply save(String node, Request request, Path file) throws IOException {
    Download download = new Download(file);
    // Not try-with-resources: the disk's failure must replace the connection's.
    try {
      return exchange(node, request, download, false);
    } finally {
      download.close();
    }
  }

  /** A token that is refused may have been rotated since it was read. */
  private Reply exchange(String node, Request request, @Nullable Download file, boolean watched)
      throws IOException {
    String used = token;
    Reply reply = exchange(node, request, file, watched, used);
    if (reply.status() != UNAUTHORIZED) return reply;
    String listed = reread.get().map(ClusterFile.Site::token).orElse("");
    if (listed.isBlank() || listed.equals(used)) return reply;
    token = listed;
    return exchange(node, request, file, watched, listed);
  }

  private Reply exchange(
      String node, Request request, @Nullable Download file, boolean watched, String bearer)
      throws IOException {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(urls.of(node) + request.path()))
            .timeout(request.timeout())
            .header("Authorization", "Bearer " + bearer);
    request.headers().forEach(builder::header);
    if (request.body() != null) {
      builder.method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
    }
    CompletableFuture<HttpResponse<byte[]>> pending =
        http.sendAsync(builder.build(), head -> bodyOf(head.statusCode(), file));
    CompletableFuture<HttpResponse<byte[]>> awaited = pending.copy();
    if (watched) {
      lookout.watch(
          node, awaited, () -> awaited.completeExceptionally(new IOException("it has stopped")));
    }
    try {
      HttpResponse<byte[]> response = await(awaited, request.timeout(), file);
      response.headers().firstValue(VoterList.HEADER).ifPresent(urls::learn);
      return new Reply(node, response.statusCode(), response.headers(), response.body());
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new HttpTimeoutException("the reply stalled");
    } catch (InterruptedException e) {
      throw Tasks.interrupted(e);
    } finally {
      pending.cancel(true);
    }
  }

  /** The request's own timeout ends with the headers, and a node can stall after them. */
  private static <T> T await(CompletableFuture<T> reply, Duration timeout, @Nullable Download file)
      throws ExecutionException, InterruptedException, TimeoutException {
    if (file == null) return reply.get(2 * timeout.toMillis(), TimeUnit.MILLISECONDS);
    while (true) {
      long before = file.bytes();
      try {
        return reply.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        if (file.bytes() == before) throw e;
      }
    }
  }

  private static BodySubscriber<byte[]> bodyOf(int status, @Nullable Download file) {
    return file == null || status / 100 != 2 ? BodySubscribers.ofByteArray() : file.subscriber();
  }

  private static String describe(IOException failure) {
    String message = failure instanceof ConnectException ? null : failure.getMessage();
    return certificateFault(failure).orElse(message == null ? "cannot connect" : message);
  }

  /** The innermost reason is the most exact. */
  private static Optional<String> certificateFault(@Nullable Throwable failure) {
    if (failure == null) {
      return Optional.empty();
    }
    return certificateFault(failure.getCause())
        .or(() ->
            switch (failure) {
              case CertificateExpiredException e ->
                  Optional.of("its certificate has expired (" + e.getMessage() + ")");
              case CertificateException e ->
                  Optional.of("its certificate is refused (" + e.getMessage() + ")");
              default -> Optional.empty();
            });
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
