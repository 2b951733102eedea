package org.crosscut.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Room;
import org.crosscut.node.inprocess.Rehearsal;
import org.crosscut.site.node.Heap;
import org.crosscut.site.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a node that will compute has its {@link Rehearsal}, and the hub maps its heap. */
public final class Preparation {
  /**
   * Set on a node that should not prepare for large rounds until its data calls for it. That saves
   * the CPU of a rehearsal. It is off because a first round then takes up to twice as long; a local
   * cluster sets it where its nodes are short of cores (journal/compiler.md).
   */
  public static final String CROWDED_PROPERTY = "crosscut.crowded";

  private static final Logger LOG = LoggerFactory.getLogger(Preparation.class);

  /**
   * The hub learns a graph's size only as the round starts. The uploads of a graph that needs more
   * than this take long enough for it to map the rest.
   */
  private static final long HUB_HEAP_BYTES = 1536L << 20;

  /** With fewer, a rehearsal would take the cores that a restart or a round needs. */
  private static final int SPARE_CORES = 8;

  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration LULL = Duration.ofSeconds(2);
  private static final double IDLE_LOAD = 0.25;

  private final Node node;
  private final boolean hub;

  private Preparation(Node node) {
    this.node = node;
    this.hub = node.config().hub().isPresent();
  }

  static void schedule(Node node) {
    node.onceComputing(new Preparation(node)::start);
  }

  private void start() {
    boolean crowded = Boolean.getBoolean(CROWDED_PROPERTY);
    if (hub && !crowded) {
      Heap.reserve(HUB_HEAP_BYTES);
    }
    // Not in the background: a load would then starve it, and leave the first round cold.
    Thread.Builder.OfPlatform thread = Thread.ofPlatform().daemon().name("rehearsal");
    if (Runtime.getRuntime().availableProcessors() >= SPARE_CORES) {
      thread.start(() -> rehearseWhen(POLL, () -> !crowded || node.expectsLargeRounds()));
    } else if (!crowded) {
      thread.priority(Thread.MIN_PRIORITY);
      node.onceInRound(thread.start(() -> rehearseWhen(LULL, Preparation::idle))::interrupt);
    }
  }

  /** Whether this process has hardly worked since the last call. */
  private static boolean idle() {
    double load =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuLoad();
    return load > 0 && load < IDLE_LOAD;
  }

  private void rehearseWhen(Duration poll, BooleanSupplier due) {
    try {
      // A voter that is chosen in mid-round gets its orders a moment later.
      do {
        Thread.sleep(poll);
      } while (node.inRound() || !due.getAsBoolean());
      try (Room.Tenant tenant = Room.enter(Room.Claim.TRIAL, (_, _) -> {})) {
        tenant.run(() -> {
          new Rehearsal(hub, node.sharesRounds()).run(node.path("rehearsal"));
          return true;
        });
      }
      LOG.info("rehearsed a round");
    } catch (InterruptedException | RuntimeException | NoRoom e) {
      if (e instanceof InterruptedException || Thread.interrupted()) {
        LOG.info("a real round came before the rehearsal had ended");
      } else {
        LOG.warn("the rehearsal failed, so the first round will be slower", e);
      }
    }
  }
}
