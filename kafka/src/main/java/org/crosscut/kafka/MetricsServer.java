package org.crosscut.kafka;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.crosscut.client.Failure;
import org.crosscut.site.metrics.Metrics;

/** Serves a feed's counts and lag as {@code /metrics}, over plain HTTP. They name no account. */
public final class MetricsServer implements AutoCloseable {
  private final HttpServer server;

  public MetricsServer(TopicFeed feed, InetSocketAddress address) {
    Metrics metrics = new Metrics();
    metrics.gauges(
        "consume_lag",
        "The offsets that the bank has yet to save. Absent while no broker answers.",
        "partition",
        feed::lag);
    metrics.counters(
        "consume_records_total",
        "The records that this consumer has read.",
        "outcome",
        feed.tally()::byOutcome);
    try {
      server = HttpServer.create(address, 0);
    } catch (IOException e) {
      throw new Failure("cannot serve metrics at %s (%s).".formatted(address, e.getMessage()), e);
    }
    server.createContext(
        "/metrics",
        exchange -> {
          try (exchange) {
            byte[] text = metrics.scrape();
            exchange.getResponseHeaders().set("Content-Type", Metrics.CONTENT_TYPE);
            exchange.sendResponseHeaders(200, text.length);
            exchange.getResponseBody().write(text);
          }
        });
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  int port() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
