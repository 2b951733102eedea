package org.crosscut.lab.faults;

import static org.crosscut.lab.faults.HonestRun.PLAN;
import static org.crosscut.lab.faults.HonestRun.assertCaught;
import static org.crosscut.lab.faults.HonestRun.broken;
import static org.crosscut.lab.faults.HonestRun.up;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.clients.Wire;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Workload;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Proves that the fault test catches a liar between its clients and a real cluster. */
class PlantedLiesTest {
  private static final int VICTIM_BATCH = 20;
  private static final String VICTIM = "faults-" + VICTIM_BATCH;

  @Test
  void anEarlyAcknowledgmentIsCaught(@TempDir Path folder) throws IOException {
    // The liar is consistent: its position is one that the bank gave, and it repeats its reply.
    Map<String, Reply> replies = new ConcurrentHashMap<>();
    History history =
        recordThrough(
            folder,
            real ->
                (site, node, request) -> {
                  if (!VICTIM.equals(request.headers().get("Idempotency-Key"))) {
                    return real.ask(site, node, request);
                  }
                  if (!replies.containsKey(VICTIM)) {
                    byte[] noRows = new Workload(PLAN).csv(_ -> {});
                    replies.put(
                        VICTIM,
                        withVictimsCounts(
                            real.ask(site, node, Request.transfers(VICTIM, noRows)).orFail()));
                  }
                  return replies.get(VICTIM);
                });
    assertCaught(broken(history), Promise.SAVED, "cuts");
  }

  @Test
  void aRetryThatCountsTwiceIsCaught(@TempDir Path folder) throws IOException {
    History history =
        recordThrough(
            folder,
            real ->
                (site, node, request) -> {
                  if (VICTIM.equals(request.headers().get("Idempotency-Key"))) {
                    real.ask(
                        site,
                        node,
                        Request.transfers("forgotten", new Workload(PLAN).body(VICTIM_BATCH)));
                  }
                  return real.ask(site, node, request);
                });
    assertCaught(broken(history), Promise.SAVED, "cuts");
  }

  private static History recordThrough(Path folder, UnaryOperator<Wire> liar) throws IOException {
    try (TemporaryCluster temporary = up()) {
      ClusterClient cluster = temporary.cluster().client();
      return new FaultRun(PLAN, folder, Reporter.SILENT)
          .record(cluster, liar.apply(Wire.to(cluster)), _ -> {});
    }
  }

  private static Reply withVictimsCounts(Reply empty) {
    int[] mirrors = {0};
    new Workload(PLAN).mirrored(VICTIM_BATCH, (_, _, _) -> mirrors[0]++);
    ObjectNode body =
        ((ObjectNode) empty.json()).put("owned", PLAN.batchRows()).put("mirrored", mirrors[0]);
    return new Reply(empty.node(), empty.status(), empty.headers(), Json.write(body));
  }
}
