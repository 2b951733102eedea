package org.crosscut.site.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmThreadsMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One node's metrics. Every name gets the prefix {@code crosscut_}. */
public final class Metrics {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String PREFIX = "crosscut_";
  private static final double[] LATENCY_BOUNDS_SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, 30
  };

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private boolean watchesJvm;

  public Counter counter(String name, String help, String... labels) {
    return Counter.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }

  public Histogram latency(String name, String help, String... labels) {
    return Histogram.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labels)
        .classicOnly()
        .classicUpperBounds(LATENCY_BOUNDS_SECONDS)
        .withoutExemplars()
        .register(registry);
  }

  /** A gauge that is read at each scrape, and left out while it has no value. */
  public void gauge(String name, String help, Supplier<Optional<? extends Number>> value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(out -> value.get().ifPresent(number -> out.call(number.doubleValue())))
        .register(registry);
  }

  /** A gauge that is 1 or 0. */
  public void flag(String name, String help, BooleanSupplier holds) {
    gauge(name, help, () -> Optional.of(holds.getAsBoolean() ? 1 : 0));
  }

  /** One gauge for each value of a label. */
  public void gauges(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(label)
        .callback(out -> values.get().forEach((key, number) -> out.call(number.doubleValue(), key)))
        .register(registry);
  }

  /** Like {@link #gauges}, for counts that never fall. */
  public void counters(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(label)
        .callback(out -> values.get().forEach((key, number) -> out.call(number.doubleValue(), key)))
        .register(registry);
  }

  /** All metrics, as {@link #CONTENT_TYPE}. */
  public byte[] scrape() throws IOException {
    watchJvm();
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, registry.scrape());
    return text.toByteArray();
  }

  /** Waits for the first scrape, so that a node which nobody watches never starts JMX. */
  private synchronized void watchJvm() {
    if (!watchesJvm) {
      watchesJvm = true;
      JvmMemoryMetrics.builder().register(registry);
      JvmGarbageCollectorMetrics.builder().register(registry);
      JvmThreadsMetrics.builder().register(registry);
      ProcessMetrics.builder().register(registry);
    }
  }
}
