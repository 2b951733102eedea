package org.crosscut.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.bank.node.BankNode;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.engine.Engine;
import org.crosscut.site.node.Node;

/** The JVM options of a node, and the command with which it starts its engine. */
public final class JvmOptions {
  /**
   * Set on a node whose engine should optimize code as late as the node does. That saves much of a
   * small first round's CPU. It is off because a large one then stays in slow code for longer;
   * {@code up --small} sets it at banks (journal/engine.md).
   */
  public static final String QUICK_PROPERTY = "crosscut.quick";

  /** One more option for the engine, by which a node's agent can follow it there. */
  public static final String ENGINE_OPTION_PROPERTY = "crosscut.engineOption";

  /**
   * Set on a node whose engine may have only the memory that the node's own limit leaves. Neither
   * can then fill a container, where Linux would kill both. It is off because on a host only the
   * engine dies, and a node seldom uses its limit; packaging/site.yaml sets it
   * (journal/bugs/a-round-could-kill-its-pod.md).
   */
  public static final String ONE_BUDGET_PROPERTY = "crosscut.oneBudget";

  /** Of the node's own options, those that its engine takes too. An agent's port is taken. */
  private static final Pattern INHERITED =
      Pattern.compile(
          "-XX:ActiveProcessorCount=.*|-Xbootclasspath/a:.*|-Dcrosscut\\.(threads|engines|dividedPairs|longUploadEdges)=.*|-Dorg\\.slf4j\\..*|-Djava\\.net\\.prefer.*");

  /** What the node itself and both JVMs' own needs take of a machine. */
  private static final long BESIDE_ENGINE_BYTES = 1L << 30;

  private static final long LEAST_ENGINE_BYTES = 128 << 20;

  /** Both JVMs read all over large arrays. Only Linux knows the option, as in bin/crosscut. */
  private static final List<String> HUGE_PAGES =
      "Linux".equals(System.getProperty("os.name"))
          ? List.of("-XX:+UseTransparentHugePages")
          : List.of();

  private JvmOptions() {}

  /** Those that every node has. */
  public static List<String> ofNode() {
    return read("node.options");
  }

  /** The options in an environment variable. */
  public static List<String> inVariable(String name) {
    String given = System.getenv().getOrDefault(name, "").strip();
    return given.isEmpty() ? List.of() : List.of(given.split("\\s+"));
  }

  static List<String> givenForEngine() {
    return inVariable("CROSSCUT_ENGINE_OPTS");
  }

  public static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  public static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** By default the engine may have as much heap as the node, which needs little of its own. */
  static long engineHeapBytes(long machineBytes, long nodeHeapBytes, boolean oneBudget) {
    long freeBytes = machineBytes - BESIDE_ENGINE_BYTES;
    if (!oneBudget) return Math.min(nodeHeapBytes, Math.max(machineBytes / 2, freeBytes));
    // A bulk load takes a twelfth more, outside the heap.
    long leftBytes = freeBytes - nodeHeapBytes - nodeHeapBytes / 12;
    if (leftBytes < LEAST_ENGINE_BYTES) {
      throw new IllegalArgumentException(
          "a heap of %d MiB leaves the engine too little of %d MiB: lower it, or add memory"
              .formatted(nodeHeapBytes >> 20, machineBytes >> 20));
    }
    return leftBytes;
  }

  static Engine.Launch engine(NodeConfig config) {
    long heapMib =
        engineHeapBytes(
                machineBytes(),
                Runtime.getRuntime().maxMemory(),
                Boolean.getBoolean(ONE_BUDGET_PROPERTY))
            >> 20;
    Path scratch = config.temporaryFolder().resolve(Node.SCRATCH_FOLDER);
    List<String> command = new ArrayList<>(List.of(java()));
    command.addAll(read("engine.options"));
    command.add("-Xmx" + heapMib + "m");
    command.add("-Djava.io.tmpdir=" + scratch);
    List<String> own = ManagementFactory.getRuntimeMXBean().getInputArguments();
    if (Boolean.getBoolean(QUICK_PROPERTY)) {
      own.stream().filter(option -> option.startsWith("-XX:Tier4")).forEach(command::add);
    }
    own.stream().filter(INHERITED.asMatchPredicate()).forEach(command::add);
    Optional.ofNullable(System.getProperty(ENGINE_OPTION_PROPERTY)).ifPresent(command::add);
    command.addAll(givenForEngine());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), EngineMain.class.getName()));
    if (config.hub().isEmpty()) {
      command.add(config.site());
      command.add(Path.of(config.data(), BankNode.STANDING_FOLDER).toString());
      command.add(Boolean.toString(config.self().voter()));
    }
    return new Engine.Launch(command, heapMib << 20, scratch);
  }

  static List<String> read(String resource) {
    try (InputStream file =
        Objects.requireNonNull(JvmOptions.class.getResourceAsStream(resource))) {
      Stream<String> lines = new String(file.readAllBytes(), UTF_8).lines();
      return Stream.concat(lines.filter(line -> line.startsWith("-")), HUGE_PAGES.stream())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
