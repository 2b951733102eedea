package org.crosscut.site.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import java.nio.ByteBuffer;
import org.crosscut.net.socket.Listener;
import org.crosscut.site.node.Node;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** All that reaches below Javalin to the server under it. */
final class Jetty {
  private Jetty() {}

  static void configure(JavalinConfig config, Node node, Bodies bodies) {
    config.jetty.addConnector((server, http) -> connector(node, server, http));
    wrap(config, bodies);
  }

  /** Sets up all that a request meets outside its route. */
  static void wrap(JavalinConfig config, Bodies bodies) {
    FirstRequest first = new FirstRequest();
    bodies.getTail().setHandler(first);
    config.routes.before(_ -> first.pass());
    config.jetty.modifyServer(server -> server.setHandler(bodies));

    config.jetty.modifyServer(server -> server.setErrorHandler(Jetty::refuse));
    config.jetty.modifyServletContextHandler(
        context -> context.getServletHandler().setDecodeAmbiguousURIs(true));
    config.jetty.modifyHttpConfiguration(
        http -> http.addCustomizer((request, _) -> withoutRevalidation(request)));
  }

  /** An ETag stands for a reply's {@link Notes} alone, yet Javalin would answer 304 by it. */
  private static Request withoutRevalidation(Request request) {
    if (!request.getHeaders().contains(HttpHeader.IF_NONE_MATCH)) return request;
    HttpFields others =
        HttpFields.build(request.getHeaders()).remove(HttpHeader.IF_NONE_MATCH).asImmutable();
    return new Request.Wrapper(request) {
      @Override
      public HttpFields getHeaders() {
        return others;
      }
    };
  }

  /**
   * Drops the connection, so that the client cannot take half a reply for a whole one. Any thread
   * may call it, and it ends a write that waits.
   */
  static void disconnect(Context request, Throwable cause) {
    ServletContextRequest.getServletContextRequest(request.req())
        .getConnectionMetaData()
        .getConnection()
        .getEndPoint()
        .close(cause);
  }

  private static ServerConnector connector(Node node, Server server, HttpConfiguration http) {
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(node.credentials().siteContext());
    // One certificate serves every name of the node, and clients verify it.
    http.addCustomizer(new SecureRequestCustomizer(false));
    // Account ids are any text, so a path segment may hold an encoded slash, percent sign or dot.
    http.setUriCompliance(UriCompliance.UNSAFE);
    // Or a token would pass for one that the connection has sent in another letter case.
    http.setHeaderCacheCaseSensitive(true);
    ServerConnector connector =
        connector(
            server, new SslConnectionFactory(tls, "http/1.1"), new HttpConnectionFactory(http));
    connector.setHost(node.config().bind());
    connector.setPort(node.config().self().httpPort());
    return connector;
  }

  static ServerConnector connector(Server server, ConnectionFactory... protocols) {
    ServerConnector connector = new ServerConnector(server, 1, 2, protocols);
    // Linux drops the calls beyond that during a pause, and each tries again only after a second.
    connector.setAcceptQueueSize(Listener.BACKLOG);
    return connector;
  }

  /**
   * Answers what no route could, such as a malformed request, in JSON like every other error.
   * Routes answer their own failures, so any other is the server's, and is worth another try.
   */
  private static boolean refuse(Request request, Response response, Callback done) {
    int status = response.getStatus();
    Problem problem =
        new Problem(status, "cannot read the request: " + HttpStatus.getMessage(status));
    if (status == Problem.UNEXPECTED
        || status == 503
        || !request.getConnectionMetaData().getConnector().getServer().isStarted()) {
      problem = new Problem(503, "the node is busy or restarting; send the request again shortly");
      response.setStatus(problem.status());
      response.getHeaders().put(HttpHeader.RETRY_AFTER, 1);
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Api.JSON);
    response.write(true, ByteBuffer.wrap(problem.body()), done);
    return true;
  }
}
