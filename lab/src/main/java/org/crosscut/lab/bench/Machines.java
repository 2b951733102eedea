package org.crosscut.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Tasks;
import org.crosscut.cluster.LocalCluster;

/**
 * Treats each node of a local cluster, with its engine, as a machine. It needs Linux, where each
 * node leads a group of processes.
 */
record Machines(LocalCluster cluster, int coresEach) {
  /** Too short for a node to take it for a pause. */
  private static final String QUARTER_SPEED =
      "while kill -STOP -%1$d; do sleep 0.03; kill -CONT -%1$d; sleep 0.009; done";

  /** The cores that this process may use. */
  static int[] cores() {
    String key = "Cpus_allowed_list:";
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith(key))
          .flatMap(line -> Stream.of(line.substring(key.length()).strip().split(",")))
          .map(span -> Stream.of(span.split("-")).map(Integer::valueOf).toList())
          .flatMapToInt(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()))
          .toArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives each node cores of its own, if there are enough. */
  void pin() {
    int[] cores = cores();
    List<String> nodes = cluster.nodes();
    if (nodes.size() * coresEach > cores.length) return;
    for (int place = 0; place < nodes.size(); place++) {
      String own =
          IntStream.range(place * coresEach, (place + 1) * coresEach)
              .mapToObj(core -> Integer.toString(cores[core]))
              .collect(Collectors.joining(","));
      ProcessHandle node = process(nodes.get(place));
      Stream.concat(Stream.of(node), node.children())
          .forEach(each -> await(shell("taskset -a -p -c " + own + " " + each.pid())));
    }
  }

  /** Each of these returns what undoes it. */
  Runnable pause(String node) {
    long group = process(node).pid();
    await(shell("kill -STOP -" + group));
    return () -> await(shell("kill -CONT -" + group));
  }

  Runnable slow(String node) {
    long group = process(node).pid();
    Process cycle = shell(QUARTER_SPEED.formatted(group));
    return () -> {
      await(cycle.destroyForcibly());
      await(shell("kill -CONT -" + group));
    };
  }

  Runnable kill(String node) {
    cluster.kill(node);
    return () -> cluster.launch(node);
  }

  private ProcessHandle process(String node) {
    return cluster.process(node).orElseThrow();
  }

  private static Process shell(String script) {
    try {
      return new ProcessBuilder("sh", "-c", script).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void await(Process process) {
    Tasks.result(process.onExit());
  }
}
