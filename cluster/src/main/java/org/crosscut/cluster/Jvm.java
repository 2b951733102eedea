package org.crosscut.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.base.files.SpareMemory;
import org.crosscut.node.JvmOptions;
import org.crosscut.node.Preparation;
import org.crosscut.node.ProcessMain;

/**
 * How a local cluster's process is run, with this JVM's own JDK and class path.
 *
 * @param small whether the cluster is meant for small graphs
 * @param processes how many share this machine
 * @param computing how many of them take part in a round
 * @param options override the usual ones, as {@code CROSSCUT_NODE_OPTS} does in turn
 */
record Jvm(Kind kind, boolean small, int processes, int computing, List<String> options) {
  enum Kind {
    BANK,
    HUB,
    LINK
  }

  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int MOST_GC_THREADS = 8;

  /** A process with this many to itself can afford work that may turn out not to be needed. */
  private static final int AMPLE_CORES = 2;

  /** The least heap in node.options, which a small or crowded machine cannot give every node. */
  private static final long LEAST_HEAP_MIB = 512;

  private static final long LEAST_QUICK_HEAP_MIB = 64;
  private static final Pattern MOST_HEAP =
      Pattern.compile("(?:-xmx|-xx:maxheapsize=)(\\d{1,15})([kmgt]?)");

  /**
   * @param first options that lead the command, where even a shortened process listing shows them
   */
  List<String> command(List<String> first, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(JvmOptions.java());
    command.addAll(first);
    command.addAll(JvmOptions.ofNode());
    // These nodes share one machine. Asking for short pointers also keeps each heap below 32 GiB.
    command.add("-XX:+UseCompressedOops");
    command.add("-XX:ParallelGCThreads=" + Math.min(MOST_GC_THREADS, CORES));
    // They also start together, which costs a fifth less if they optimize later.
    command.add("-XX:Tier4InvocationThreshold=100000");
    List<String> own = ownOptions();
    command.add("-Xms" + Math.min(leastHeapMib(), mostHeapMib(own)) + "m");
    command.add("-D" + SpareMemory.LENDERS_PROPERTY + "=" + computing);
    boolean crowded = CORES < AMPLE_CORES * computing;
    if (small || crowded) {
      command.add("-D" + Preparation.CROWDED_PROPERTY + "=true");
    }
    if (crowded && kind == Kind.BANK) {
      // A pause begins only when every running thread has had a core, and clients wait meanwhile.
      // The hub has no such clients, and computes while the banks wait.
      command.add("-Dcrosscut.threads=" + Math.ceilDiv(AMPLE_CORES * CORES, computing));
    }
    if (quick()) {
      command.add("-D" + JvmOptions.QUICK_PROPERTY + "=true");
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.addAll(own);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add((kind == Kind.LINK ? LinkMain.class : ProcessMain.class).getName());
    command.addAll(arguments);
    return command;
  }

  private List<String> ownOptions() {
    List<String> own = new ArrayList<>(options);
    own.addAll(JvmOptions.inVariable("CROSSCUT_NODE_OPTS"));
    return own;
  }

  /** By the last such option. The JVM does not start if its least heap is larger. */
  private static long mostHeapMib(List<String> options) {
    for (String option : options.reversed()) {
      Matcher most = MOST_HEAP.matcher(option.toLowerCase(Locale.ROOT));
      if (most.matches()) {
        int power = most.group(2).isEmpty() ? 0 : 1 + "kmgt".indexOf(most.group(2));
        return Long.parseLong(most.group(1)) << (10 * power) >> 20;
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Whether to start cheaply instead of computing fast. The optimizing compiler is most of the cost
   * of a start. The link only copies bytes, but the hub's dense algebra can be heavy even on a
   * small graph.
   */
  private boolean quick() {
    return kind == Kind.LINK || (small && kind == Kind.BANK);
  }

  /** Together, at most a sixth of the machine's memory, and none extra for nodes that stand by. */
  private long leastHeapMib() {
    long machineMib = JvmOptions.machineBytes() >> 20;
    long togetherMib = Math.min(machineMib / 6, LEAST_HEAP_MIB * computing);
    return Math.max(quick() ? 0 : togetherMib / processes, LEAST_QUICK_HEAP_MIB);
  }
}
