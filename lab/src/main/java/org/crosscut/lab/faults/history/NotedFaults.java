package org.crosscut.lab.faults.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.site.http.NodeStatus;

/**
 * {@code faults.txt}, in which whoever strikes real hosts notes what was done.
 *
 * <pre>
 * Line   = KIND Target BEGAN UNDONE        Unix times in seconds; "#" begins a comment
 * Target = SITE | NODE,NODE,...            a site stands for all its voters, or for none if it is cut
 * </pre>
 *
 * <p>When the site had healed is read from the statuses that the clients recorded.
 */
record NotedFaults(History history) {
  static final String NAME = "faults.txt";

  private static final long RECOVERY_MILLIS = 120_000;

  List<Fault> read() throws IOException {
    Path file = history.folder().resolve(NAME);
    List<Fault> faults = new ArrayList<>();
    for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
      String text = line.replaceFirst("#.*", "").strip();
      try {
        if (!text.isEmpty()) faults.add(parse(text.split("\\s+", -1)));
      } catch (IllegalArgumentException e) {
        throw new Failure("%s: cannot read \"%s\": %s.".formatted(file, line, e.getMessage()), e);
      }
    }
    return faults;
  }

  private Fault parse(String[] words) {
    if (words.length != 4) {
      throw new IllegalArgumentException("expected KIND TARGET BEGAN UNDONE");
    }
    Fault.Kind kind =
        Arrays.stream(Fault.Kind.values())
            .filter(known -> known.name().equals(words[0]))
            .findAny()
            .orElseThrow(() -> new IllegalArgumentException("there is no such kind"));
    boolean whole = !voters(words[1]).isEmpty();
    List<String> named = whole ? voters(words[1]) : List.of(words[1].split(",", -1));
    String site = History.siteOf(named.getFirst());
    long began = Math.round(1000 * Double.parseDouble(words[2]));
    long undone = Math.round(1000 * Double.parseDouble(words[3]));
    if (voters(site).isEmpty()) {
      throw new IllegalArgumentException("there is no such site");
    }
    if (undone < began
        || began < history.calls().getFirst().sentMillis()
        || undone > history.calls().getLast().answeredMillis()) {
      throw new IllegalArgumentException("its times must lie within the run, in order");
    }
    OptionalLong healed = healedMillis(site, undone);
    return new Fault(
        kind,
        site,
        kind.hitsLink() ? List.of() : named,
        began,
        undone,
        healed.orElse(undone + RECOVERY_MILLIS),
        null,
        healed.isPresent() ? null : "the site was not whole within two minutes");
  }

  /** When every voter had last said that it was ready, and their leader that none was down. */
  private OptionalLong healedMillis(String site, long undoneMillis) {
    List<String> voters = voters(site);
    Set<String> ready = new HashSet<>();
    for (Call call : history.calls(Call.Kind.STATUS).toList()) {
      long sinceMillis = call.sentMillis() - undoneMillis;
      if (!call.site().equals(site) || sinceMillis < 0 || sinceMillis > RECOVERY_MILLIS) {
        continue;
      }
      NodeStatus status = history.status(call).filter(NodeStatus::ready).orElse(null);
      if (status == null || !status.troubles().isEmpty()) {
        ready.remove(call.node());
        continue;
      }
      ready.add(call.node());
      if (ready.containsAll(voters) && status.leads() && status.down().isEmpty()) {
        return OptionalLong.of(call.answeredMillis());
      }
    }
    return OptionalLong.empty();
  }

  private List<String> voters(String site) {
    return history
        .calls(Call.Kind.STATUS)
        .filter(call -> call.site().equals(site))
        .map(Call::node)
        .distinct()
        .toList();
  }
}
