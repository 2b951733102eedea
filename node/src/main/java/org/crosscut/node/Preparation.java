package org.crosscut.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Unavailable;
import org.crosscut.site.node.Node;
import org.slf4j.LoggerFactory;

/** Decides when a node that will compute starts its engine, and has it rehearse a round. */
public final class Preparation {
  /**
   * Set on a node that should not prepare for large rounds until its data calls for it. That saves
   * the CPU of a rehearsal. It is off because a first round then takes up to twice as long; a local
   * cluster sets it where its nodes are short of cores (journal/compiler.md).
   */
  public static final String CROWDED_PROPERTY = "crosscut.crowded";

  /** With fewer, a rehearsal would take the cores that a restart or a round needs. */
  private static final int SPARE_CORES = 8;

  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration LULL = Duration.ofSeconds(2);
  private static final double IDLE_LOAD = 0.25;

  private Preparation() {}

  static void schedule(Node node) {
    boolean crowded = Boolean.getBoolean(CROWDED_PROPERTY);
    Thread.Builder thread = Thread.ofPlatform().daemon().name("preparation");
    node.onceComputing(() -> {
      if (Boolean.getBoolean(Node.ONE_ROUND_PROPERTY)) {
        thread.start(node.engine()::start);
      } else if (Runtime.getRuntime().availableProcessors() >= SPARE_CORES) {
        thread.start(() -> rehearseWhen(node, POLL, () -> !crowded || node.expectsLargeRounds()));
      } else if (!crowded) {
        thread.start(() -> rehearseWhen(node, LULL, Preparation::idle));
      }
    });
  }

  /** Whether this process has hardly worked since the last call. */
  private static boolean idle() {
    double load =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuLoad();
    return load > 0 && load < IDLE_LOAD;
  }

  private static void rehearseWhen(Node node, Duration poll, BooleanSupplier due) {
    try {
      // A voter that is chosen in mid-round gets its orders a moment later.
      do {
        Thread.sleep(poll);
      } while (node.inRound() || !due.getAsBoolean());
      node.engine().rehearse(node.sharesRounds());
    } catch (InterruptedException | Aborted | Unavailable e) {
      LoggerFactory.getLogger(Preparation.class).warn("no round is rehearsed: {}", e.toString());
    }
  }
}
