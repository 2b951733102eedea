package org.crosscut.site.http;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.crosscut.base.Room;
import org.crosscut.protocol.Json;
import org.crosscut.site.Tokens.Role;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.metrics.Metrics;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's HTTPS server. Routes are added first, each with the roles that may call it and, if it
 * is recorded, its name in the audit log. A change is recorded before it is made, and any call
 * before any of its reply is sent.
 */
public final class Api {
  public static final Set<Role> NO_TOKEN = Set.of();
  public static final Set<Role> ANY_TOKEN = EnumSet.allOf(Role.class);
  public static final Set<Role> INGEST = Set.of(Role.INGEST);
  public static final Set<Role> ANALYSIS = Set.of(Role.ANALYSIS);
  public static final Set<Role> ADMIN = Set.of(Role.ADMIN);
  public static final Set<Role> ANALYSIS_OR_ADMIN = Set.of(Role.ANALYSIS, Role.ADMIN);

  static final String JSON = "application/json";

  private static final Logger LOG = LoggerFactory.getLogger(Api.class);

  private final Voter<?, ?, ?> voter;
  private final Node node;
  private final Access access;
  private final Metrics metrics = new Metrics();
  private final RequestMetrics requests = new RequestMetrics(metrics);

  private final Auditor auditor;
  private final Subjects subjects;
  private final ReadRelay relay;
  private final Downloads downloads;
  private final Reads reads;
  private final List<Route> routes = new ArrayList<>();
  Supplier<NodeStatus.@Nullable Traces> traces = () -> null;

  public Api(Voter<?, ?, ?> voter, ServedClusterings clusterings) throws IOException {
    this.voter = voter;
    this.node = voter.node();
    this.subjects = new Subjects(node.config().site(), clusterings);
    this.relay = new ReadRelay(voter);
    this.downloads = new Downloads(Path.of(node.config().data()));
    this.reads = new Reads(downloads);
    this.access = new Access(Path.of(node.config().keys()));
    node.troubles().watch("tokens", access::trouble);
    node.repeat("tokens", Duration.ofSeconds(1), access::refresh);
    this.auditor = new Auditor(voter, metrics);
    get("/metrics", ANY_TOKEN, r -> r.contentType(Metrics.CONTENT_TYPE).result(metrics.scrape()));
    get("/v1/audit", ADMIN, Action.READ_AUDIT_LOG, auditor::serve);
    Assets.add(this);
  }

  public Metrics metrics() {
    return metrics;
  }

  /** Has the node's status say this too. It must be quick. */
  public void tellOfTraces(Supplier<NodeStatus.@Nullable Traces> status) {
    traces = status;
  }

  public Auditor auditor() {
    return auditor;
  }

  public void get(String path, Set<Role> roles, Handler handler) {
    routes.add(new Route(HandlerType.GET, path, roles, null, handler));
  }

  public void get(String path, Set<Role> roles, Action audited, Handler handler) {
    routes.add(new Route(HandlerType.GET, path, roles, audited, handler));
  }

  public void post(String path, Set<Role> roles, Handler handler) {
    routes.add(new Route(HandlerType.POST, path, roles, null, handler));
  }

  public void post(String path, Set<Role> roles, Action audited, Handler handler) {
    routes.add(new Route(HandlerType.POST, path, roles, audited, handler));
  }

  public void put(String path, Set<Role> roles, Action audited, Handler handler) {
    routes.add(new Route(HandlerType.PUT, path, roles, audited, handler));
  }

  public static void json(Context request, Object body) {
    byte[] reply = Json.write(body);
    // It stays in the heap for as long as its client takes.
    Room.require(reply.length);
    request.contentType(JSON).result(reply);
  }

  /** Replies with a page of so many rows. A long one is streamed once the handler has returned. */
  public static void page(Context request, int rows, Object body) {
    if (rows <= Paging.DEFAULT_ROWS) {
      json(request, body);
    } else {
      request.contentType(JSON);
      Call.of(request).download = out -> Json.write(out, body);
    }
  }

  /** Replies with CSV, which is streamed once the handler has returned. */
  public static void csv(Context request, Call.Download rows) {
    request.contentType("text/csv; charset=utf-8");
    Call.of(request).download = rows;
  }

  /** Starts listening, until the node closes. */
  public void start() {
    Javalin server = Javalin.create(this::configure).start();
    node.<AutoCloseable>own(server::stop);
  }

  private void configure(JavalinConfig config) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.http.prefer405over404 = true;
    config.requestLogger.http(requests::count);
    Jetty.configure(config, node, new Bodies(access::knows));
    for (Route route : routes) {
      requests.expect(route);
      Handler handler = request -> serve(route, request);
      config.routes.addHttpHandler(route.method(), route.path(), handler);
      if (route.method().equals(HandlerType.GET)) {
        // Javalin would answer these itself, with 200 for anybody.
        config.routes.addHttpHandler(HandlerType.HEAD, route.path(), handler);
      }
    }
    config.routes.exception(HttpResponseException.class, this::fail);
    config.routes.exception(Exception.class, this::fail);
  }

  private void serve(Route route, Context request) throws Exception {
    Call call = new Call(route, request);
    try (Reads.Read read = reads.begin(request)) {
      serve(call, read, request);
    }
  }

  private void serve(Call call, Reads.Read read, Context request) throws Exception {
    Route route = call.route;
    request.header("Cache-Control", "no-store").header("X-Content-Type-Options", "nosniff");
    try {
      if (!route.roles().isEmpty()) {
        subjects.name(
            call, Objects.requireNonNullElse(route.audited(), Action.OTHER_CALL), request);
        call.caller = access.identify(request.header("Authorization"));
        auditor.admit(call);
        Access.require(call.caller, route.roles());
        VoterRoutes.nameVoters(request, node);
      }
      Bodies.requireWhole(request);
      KnownParameters.require(route, request);
      if (route.changes()) {
        read.handle(_ -> subjects.findLead(call, request));
        read.close();
        auditor.announce(call);
      }
      handleOrRelay(route, read, request);
      if (call.download != null) downloads.enter();
    } catch (Exception e) {
      auditor.refused(call, Problem.of(e));
      throw e;
    }
    Call.Download download = call.download;
    try {
      auditor.granted(call, request.statusCode());
      if (download != null) read.send(download);
    } finally {
      if (download != null) downloads.leave();
    }
  }

  private void handleOrRelay(Route route, Reads.Read read, Context request) throws Exception {
    Handler handler =
        _ -> {
          route.handler().handle(request);
          if (route.audited() != null && !route.changes())
            subjects.noteLead(Call.of(request), request);
        };
    try {
      if (route.reads()) {
        read.handle(handler);
      } else {
        route.handler().handle(request);
      }
    } catch (CatchingUp e) {
      if (relay.answer(request)) return;
      boolean reads =
          route.method().equals(HandlerType.GET) && route.path().startsWith("/v1/clusterings");
      if (!reads || voter.served().isPresent()) throw e;
      ScopedValue.where(ServedClusterings.FALLBACK, voter.servedBefore().orElseThrow(() -> e))
          .call(() -> {
            read.handle(handler);
            return true;
          });
    }
  }

  private void fail(Exception failure, Context request) {
    Problem problem = Problem.of(failure);
    if (problem.status() == Problem.UNEXPECTED) {
      LOG.error("{} failed", request.endpoint(), failure);
    }

    problem.send(request);
  }
}
