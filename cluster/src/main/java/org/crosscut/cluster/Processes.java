package org.crosscut.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterFile.Node;
import org.crosscut.node.ProcessMain;

/**
 * The operating system's side of a local cluster.
 *
 * <p>A recorded process id proves nothing, since ids are reused. Each process therefore carries a
 * mark in its command line, made from the cluster's folder and its own name, and no process without
 * its mark is ever signalled. A command may also have been killed before it recorded an id, so the
 * mark alone finds a process too.
 */
final class Processes {
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(5);
  private static final Duration KILL_PATIENCE = Duration.ofSeconds(30);
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final ClusterFolder folder;
  private final boolean owned;
  private final Map<Long, Process> children = new ConcurrentHashMap<>();

  /**
   * @param owned whether the processes started here end with this JVM, however it ends
   */
  Processes(ClusterFolder folder, boolean owned) {
    this.folder = folder;
    this.owned = owned;
  }

  /** Starts a node or the link, and returns its process id. */
  long start(String name, Jvm jvm) {
    List<String> command = new ArrayList<>();
    // In a session of its own, it hears neither Ctrl-C nor the terminal closing.
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    List<String> arguments =
        name.equals(Link.NAME)
            ? List.of(folder.path().toString())
            : List.of(folder.config(name).toString());
    List<String> first = List.of(mark(name), "-D" + ProcessMain.OWNED_PROPERTY + "=" + owned);
    command.addAll(jvm.command(first, arguments));
    try {
      Process child =
          new ProcessBuilder(command)
              .directory(Files.createDirectories(home(name)).toFile())
              .redirectInput(owned ? Redirect.PIPE : Redirect.from(new File("/dev/null")))
              .redirectOutput(Redirect.appendTo(log(name).toFile()))
              .redirectErrorStream(true)
              .start();
      children.put(child.pid(), child);
      return child.pid();
    } catch (IOException e) {
      throw new Failure("cannot start " + name + ": " + e.getMessage(), e);
    }
  }

  /** The node's process, if it is running. */
  Optional<ProcessHandle> find(Node node) {
    Process child = node.pid() == null ? null : children.get(node.pid());
    if (child != null) {
      return Optional.of(child).filter(Process::isAlive).map(Process::toHandle);
    }
    String mark = mark(node.name());
    Predicate<ProcessHandle> marked =
        process -> process.info().commandLine().orElse("").contains(mark);
    return Optional.ofNullable(node.pid())
        .flatMap(ProcessHandle::of)
        .filter(marked)
        .or(() -> ProcessHandle.allProcesses().filter(marked).findAny());
  }

  /** Asks the processes to end, and kills those that do not. */
  void stop(List<Node> nodes) {
    nodes.forEach(node -> find(node).ifPresent(ProcessHandle::destroy));
    if (!Tasks.await(STOP_PATIENCE, () -> noneRuns(nodes))) {
      kill(nodes);
    }
  }

  void kill(List<Node> nodes) {
    nodes.forEach(node -> find(node).ifPresent(ProcessHandle::destroyForcibly));
    if (!Tasks.await(KILL_PATIENCE, () -> noneRuns(nodes))) {
      throw new Failure("some processes of " + folder.path() + " would not end; see 'status'.");
    }
  }

  /** Sends a signal that Java has no call for, such as STOP. */
  void signal(Node node, String signal) {
    ProcessHandle process =
        find(node).orElseThrow(() -> new Failure(node.name() + " is not running."));
    signal(process, signal);
  }

  static void signal(ProcessHandle process, String signal) {
    try {
      // The shell's own kill is there even where the program of that name is not.
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw Tasks.interrupted(e);
    }
  }

  Path log(String name) {
    return home(name).resolve("process.log");
  }

  /** The last line that a process wrote, which says why it ended. */
  String lastWords(String name) {
    try {
      return new String(Files.readAllBytes(log(name)), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce("", (_, later) -> later);
    } catch (IOException e) {
      return "no log";
    }
  }

  private boolean noneRuns(List<Node> nodes) {
    return nodes.stream().allMatch(node -> find(node).isEmpty());
  }

  private Path home(String name) {
    return name.equals(Link.NAME) ? folder.path().resolve(name) : folder.node(name);
  }

  String mark(String name) {
    byte[] identity = home(name).toString().getBytes(StandardCharsets.UTF_8);
    return "-Dcrosscut.process=" + UUID.nameUUIDFromBytes(identity);
  }
}
