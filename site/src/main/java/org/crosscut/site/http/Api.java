package org.crosscut.site.http;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosscut.net.raft.Unavailable;
import org.crosscut.protocol.Json;
import org.crosscut.site.Tokens.Grant;
import org.crosscut.site.Tokens.Role;
import org.crosscut.site.node.Node;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's HTTPS server. Routes are added first, each with the roles that may call it. */
public final class Api {
  public static final Set<Role> ANY_TOKEN = EnumSet.allOf(Role.class);
  public static final Set<Role> INGEST = Set.of(Role.INGEST);
  public static final Set<Role> ANALYSIS = Set.of(Role.ANALYSIS);
  public static final Set<Role> ADMIN = Set.of(Role.ADMIN);
  public static final Set<Role> ANALYSIS_OR_ADMIN = Set.of(Role.ANALYSIS, Role.ADMIN);

  private static final Logger LOG = LoggerFactory.getLogger(Api.class);
  private static final String CALLER = "caller";

  /** One call. It is open to all only if it names no role. */
  public record Route(HandlerType method, String path, Set<Role> roles, Handler handler) {}

  private final Node node;
  private final Access access;
  private final List<Route> routes = new ArrayList<>();

  public Api(Node node) {
    this.node = node;
    this.access = new Access(Path.of(node.config().keys()));
  }

  public void get(String path, Set<Role> roles, Handler handler) {
    routes.add(new Route(HandlerType.GET, path, roles, handler));
  }

  public void post(String path, Set<Role> roles, Handler handler) {
    routes.add(new Route(HandlerType.POST, path, roles, handler));
  }

  /** The grant that admitted the request. */
  public static Grant caller(Context request) {
    return Objects.requireNonNull(request.attribute(CALLER));
  }

  public static void json(Context request, Object body) {
    request.contentType("application/json").result(Json.write(body));
  }

  /** Begins a CSV reply. */
  public static OutputStream csv(Context request) {
    return request.contentType("text/csv; charset=utf-8").outputStream();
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
    config.jetty.addConnector(this::connector);
    config.jetty.modifyServletContextHandler(
        context -> context.getServletHandler().setDecodeAmbiguousURIs(true));
    for (Route route : routes) {
      config.routes.addHttpHandler(route.method, route.path, request -> serve(route, request));
    }
    config.routes.exception(HttpResponseException.class, Api::fail);
    config.routes.exception(Exception.class, Api::fail);
  }

  private ServerConnector connector(Server server, HttpConfiguration http) {
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(node.credentials().siteContext());
    // One certificate serves every name of the node, and clients verify it.
    http.addCustomizer(new SecureRequestCustomizer(false));
    // Account ids are any text, so a path segment may hold an encoded slash, percent sign or dot.
    http.setUriCompliance(UriCompliance.UNSAFE);
    ServerConnector connector =
        new ServerConnector(
            server,
            1,
            2,
            new SslConnectionFactory(tls, "http/1.1"),
            new HttpConnectionFactory(http));
    connector.setHost(node.config().bind());
    connector.setPort(node.config().self().httpPort());
    return connector;
  }

  private void serve(Route route, Context request) throws Exception {
    if (!route.roles.isEmpty()) {
      request.attribute(CALLER, access.admit(request.header("Authorization"), route.roles));
    }
    request.header("Cache-Control", "no-store");
    route.handler.handle(request);
  }

  private static void fail(Exception failure, Context request) {
    int status =
        switch (failure) {
          case ApiError e -> e.status();
          case HttpResponseException e -> e.getStatus();
          case Unavailable _ -> 503;
          default -> 500;
        };
    String detail = String.valueOf(failure.getMessage());
    if (status == 500) {
      LOG.error("{} failed", request.endpoint(), failure);
      detail = "the node failed with " + failure.getClass().getSimpleName() + "; see its log";
    }
    if (status == 503) {
      request.header("Retry-After", "1");
    }
    json(request.status(status), Map.of("detail", detail));
  }
}
