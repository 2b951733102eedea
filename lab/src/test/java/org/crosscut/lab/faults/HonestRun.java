package org.crosscut.lab.faults;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.faults.check.Checker;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.clients.Wire;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.history.Workload;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * A run without faults on a real cluster, for tests to tamper with.
 *
 * @param last its last clustering
 * @param otherAttempt another sample of that clustering's snapshot, under other pseudonyms
 * @param oneBatchLater the sparsifier of that snapshot and one more batch
 */
record HonestRun(History history, long last, List<String> otherAttempt, List<String> oneBatchLater)
    implements AutoCloseable {
  static final Plan PLAN = new Plan(2, List.of("north", "south"), 2000, 6, 4000);

  /** Records one for all the test classes of a process. */
  static final class Shared implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == HonestRun.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(HonestRun.class, _ -> record(), HonestRun.class);
    }
  }

  private static HonestRun record() {
    try (TemporaryCluster temporary = up()) {
      ClusterClient cluster = temporary.cluster().client();
      History honest =
          new FaultRun(PLAN, Files.createTempDirectory("honest-run-"), Reporter.SILENT)
              .record(cluster, Wire.to(cluster), _ -> {});
      long last = cluster.latestId();
      List<String> otherAttempt = sparsifierOfAnotherRound(temporary);
      Workload workload = new Workload(PLAN);
      int next = honest.calls(Call.Kind.TRANSFERS).mapToInt(Call::subject).max().orElseThrow() + 1;
      cluster
          .site(PLAN.banks().get(workload.owner(next)))
          .send(Request.transfers("next", workload.body(next)))
          .orFail();
      return new HonestRun(honest, last, otherAttempt, sparsifierOfAnotherRound(temporary));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path exported(long id, String file) {
    return History.export(history.folder(), id).resolve(file);
  }

  @Override
  public void close() throws IOException {
    Folders.delete(history.folder());
  }

  static TemporaryCluster up() {
    TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1");
    temporary
        .cluster()
        .up(ClusterSpec.of(PLAN.banks(), 1).withAudit(true).forSmallGraphs(), Reporter.SILENT);
    return temporary;
  }

  static Map<Promise, List<String>> broken(History history) throws IOException {
    return Checker.check(history, Reporter.SILENT).broken();
  }

  static void assertCaught(Map<Promise, List<String>> broken, Promise promise, String clue) {
    assertTrue(
        broken.getOrDefault(promise, List.of()).stream()
            .anyMatch(evidence -> evidence.contains(clue)),
        broken::toString);
  }

  private static List<String> sparsifierOfAnotherRound(TemporaryCluster temporary)
      throws IOException {
    ClusterClient cluster = temporary.cluster().client();
    long id = cluster.round(RoundRequest.of(PLAN.k()), Reporter.SILENT).id();
    Export.write(
        cluster,
        Link::observedBytes,
        id,
        temporary.scratch("out"),
        Set.of(Export.Extra.AUDIT),
        Reporter.SILENT);
    return Files.readAllLines(temporary.scratch("out").resolve("sparsifier.csv"));
  }
}
