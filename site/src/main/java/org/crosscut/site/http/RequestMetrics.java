package org.crosscut.site.http;

import io.javalin.http.Context;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.List;
import org.crosscut.site.metrics.Metrics;

/** Counts and times requests. The label is the route's pattern, never the path that was sent. */
final class RequestMetrics {
  private static final String UNROUTED = "other";

  /** Alerts watch these, and Prometheus sees no increase in a series that begins above zero. */
  private static final List<String> EXPECTED_STATUSES = List.of("200", "400", "401", "403", "503");

  private final Counter requests;
  private final Histogram seconds;

  RequestMetrics(Metrics metrics) {
    requests = metrics.counter("http_requests_total", "Requests answered.", "route", "status");
    seconds = metrics.latency("http_request_seconds", "Time to answer a request.", "route");
    expect(UNROUTED);
  }

  /** Lists the route from the start, so that a rate counts its first request too. */
  void expect(Route route) {
    expect(route.label());
  }

  private void expect(String route) {
    seconds.initLabelValues(route);
    EXPECTED_STATUSES.forEach(status -> requests.initLabelValues(route, status));
  }

  void count(Context request, float millis) {
    Call call = Call.ifRouted(request);
    String route = call == null ? UNROUTED : call.route.label();
    requests.labelValues(route, Integer.toString(request.statusCode())).inc();
    seconds.labelValues(route).observe(millis / 1000.0);
  }
}
