package org.crosscut.lab.faults.check;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.protocol.Manifest;

/**
 * Checks that a site computes each round once unless its own voters were struck, and that trouble
 * with a worker, an engine or a porter costs no attempt. No reply tells which sites began again, so
 * this alone also reads the nodes' logs, if the history's folder has them.
 */
record ContainmentCheck(History history, Rounds rounds, Findings findings) {
  private static final Pattern BEGUN =
      Pattern.compile("attempt (\\d+)\\D\\d+ runs on \\[([^,\\]]+)");
  private static final Pattern REPLAYED = Pattern.compile("runs rank \\d+ again");
  private static final Pattern PORTED = Pattern.compile("fetching uploads from the porter");

  /** Of {@code cluster/nodes/NODE/process.log}. */
  private static final int DEEPEST_LOG = 4;

  void run() throws IOException {
    if (history.faults().isEmpty()) {
      return;
    }
    Map<Long, Map<String, Integer>> begun = readLogs();
    long sinceMillis = 0;
    for (Rounds.Round round : rounds.all()) {
      List<Fault> faults = history.faultsNear(sinceMillis, round.endedMillis());
      sinceMillis = round.endedMillis();
      begun
          .getOrDefault((long) round.id(), Map.of())
          .forEach((site, times) -> {
            if (shouldRideOut(site, faults)) {
              findings.expect(
                  Promise.CONTAINED,
                  times == 1,
                  "%s began round %d %d times, with only %s",
                  site,
                  round.id(),
                  times,
                  faults);
            }
          });
      Manifest manifest = round.manifest();
      if (manifest != null
          && faults.stream().allMatch(each -> shouldRideOut(each.site(), faults))) {
        findings.expect(
            Promise.CONTAINED,
            manifest.attempts() == 1,
            "round %d took %d attempts, with only %s",
            round.id(),
            manifest.attempts(),
            faults);
      }
    }
  }

  /** A site has one spare, so a second lost worker may cost an attempt. */
  private static boolean shouldRideOut(String site, List<Fault> faults) {
    List<Fault.Kind> own =
        faults.stream().filter(fault -> fault.site().equals(site)).map(Fault::kind).toList();
    return own.stream().noneMatch(kind -> kind.hindersVoters() && !kind.hitsPorter())
        && own.stream()
                .filter(kind ->
                    kind.hitsPorter()
                        || kind == Fault.Kind.KILL_ENGINE
                        || (kind.hitsWorkers() && kind != Fault.Kind.BRIEF_PAUSE))
                .count()
            <= 1;
  }

  /** By round and site: how many teams began. */
  private Map<Long, Map<String, Integer>> readLogs() throws IOException {
    Map<Long, Map<String, Integer>> begun = new TreeMap<>();
    long replays = 0;
    long ported = 0;
    try (Stream<Path> paths = Files.walk(history.folder(), DEEPEST_LOG)) {
      for (Path log : paths.filter(path -> path.toString().endsWith(".log")).toList()) {
        String text = Files.readString(log, StandardCharsets.ISO_8859_1);
        for (Matcher line = BEGUN.matcher(text); line.find(); ) {
          begun
              .computeIfAbsent(Long.parseLong(line.group(1)), _ -> new TreeMap<>())
              .merge(History.siteOf(line.group(2)), 1, Integer::sum);
        }
        replays += REPLAYED.matcher(text).results().count();
        ported += PORTED.matcher(text).results().count();
      }
    }
    findings.figure(
        "the nodes' logs show %d teams, %d ranks that a spare ran again, and %d times that a rank turned to a porter",
        begun.values().stream().flatMap(sites -> sites.values().stream()).mapToInt(n -> n).sum(),
        replays,
        ported);
    return begun;
  }
}
