package org.crosscut.site.engine;

import org.crosscut.base.Progress;
import org.crosscut.bsp.Effort;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the node of a rank's stages, and logs what each cost, a line a stage, as it ends. The rank
 * with the least {@code wait_ms} is the one that its team waited for.
 *
 * <p>{@code cpu_ms}, {@code gc_ms} and the heap are the whole process's. {@code heap_mb} is the
 * most that was in use, and {@code live_mb} the most right after a collection, or 0 if there was
 * none. A {@code wanted_ms} far above {@code cpu_ms} shows a machine that is short of cores or
 * disk.
 */
final class StageLog implements Progress, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StageLog.class);
  private static final String FIRST = "start";
  private static final long MILLION = 1_000_000;

  private record Reading(
      long wallMillis,
      long cpuMillis,
      long wantedMillis,
      long collectingMillis,
      Effort effort,
      long siteWaitNanos,
      long toSitesBytes,
      long fromSitesBytes) {}

  private final String title;
  private final NodeCalls courier;
  private final DemandMeter demand;
  private String stage = FIRST;
  private Reading began;
  private long peakBytes;
  private long liveBytes;

  StageLog(String title, NodeCalls courier, DemandMeter demand) {
    this.demand = demand;
    this.title = title;
    this.courier = courier;
    this.began = read();
  }

  synchronized void noteHeap(long usedBytes, boolean justCollected) {
    peakBytes = Math.max(peakBytes, usedBytes);
    if (justCollected) liveBytes = Math.max(liveBytes, usedBytes);
  }

  @Override
  public void stage(String name) {
    finish();
    courier.mark(name, true);
    begin(name);
    courier.tellNode(name);
  }

  /** Tells the timeline that the stage has come to its end. One that does not has broken off. */
  void finish() {
    String name = current();
    if (!name.equals(FIRST)) courier.mark(name, false);
  }

  private synchronized String current() {
    return stage;
  }

  @Override
  public Span span(String name) {
    courier.mark(name, true);
    return () -> courier.mark(name, false);
  }

  @Override
  public void expect(long heapBytes) {
    courier.expect(heapBytes);
  }

  private synchronized void begin(String name) {
    noteHeap(Gauges.usedBytes(), false);
    Reading now = read();
    Effort effort = now.effort.since(began.effort);
    LOG.info(
        "{} stage={} ms={} cpu_ms={} gc_ms={} wait_ms={} site_wait_ms={} exchanges={} messages={}"
            + " sent_kb={} to_sites_kb={} from_sites_kb={} heap_mb={} live_mb={} wanted_ms={}",
        title,
        stage.replace(' ', '_'),
        now.wallMillis - began.wallMillis,
        now.cpuMillis - began.cpuMillis,
        now.collectingMillis - began.collectingMillis,
        effort.waitedNanos() / MILLION,
        (now.siteWaitNanos - began.siteWaitNanos) / MILLION,
        effort.exchanges(),
        effort.messages(),
        effort.sentBytes() / 1000,
        (now.toSitesBytes - began.toSitesBytes) / 1000,
        (now.fromSitesBytes - began.fromSitesBytes) / 1000,
        peakBytes / MILLION,
        liveBytes / MILLION,
        now.wantedMillis - began.wantedMillis);
    stage = name;
    began = now;
    peakBytes = 0;
    liveBytes = 0;
  }

  @Override
  public void close() {
    begin("");
  }

  private Reading read() {
    return new Reading(
        System.nanoTime() / MILLION,
        Gauges.cpuMillis(),
        demand.total().wantedMillis(),
        Gauges.collectingMillis(),
        courier.effort(),
        courier.waitedNanos(),
        courier.sentBytes(),
        courier.receivedBytes());
  }
}
