package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.Test;

class RefusedTrafficTest {
  private static final int PAYEES = 8_000;
  private static final int REVERSED = 30_000;
  private static final double EPSILON = 0.99;

  /** The reversed pairs make the banks know of far more accounts than the round has vertices. */
  @Test
  void idsThatOutweighTheBoundDoNotLeave() throws IOException {
    try (Scene scene = new Scene(ClusterSpec.of(List.of("bank0", "bank1"), 1))) {
      post(
          scene,
          REVERSED,
          i -> "bank0,a%d,bank0,b%d,5\nbank0,a%1$d,bank0,b%2$d,-5".formatted(i, i));
      post(scene, PAYEES, i -> "bank0,payer,bank1," + id(i) + id(~i) + ",5");
      Instant asked = Instant.now();

      RoundRequest loose = new RoundRequest(2, EPSILON, null, null);
      Failure refusal =
          assertThrows(Failure.class, () -> scene.client().round(loose, Reporter.SILENT));

      long sent = scene.cluster().link().control().bytesBetween(asked, Instant.now());
      long bound =
          RoundSpec.growingBytes(PAYEES + 1, EPSILON) + 2 * RoundSpec.OVERHEAD_BYTES_A_BANK;
      assertTrue(sent < bound, sent + " bytes crossed, and the bound is " + bound);
      String reason = String.valueOf(refusal.getMessage());
      assertTrue(reason.contains("the bound is " + bound), reason);
    }
  }

  private static String id(int account) {
    return new Sha256().add("account " + account).hex();
  }

  private static void post(Scene scene, int count, IntFunction<String> rows) {
    String csv =
        IntStream.range(0, count)
            .mapToObj(rows)
            .collect(
                Collectors.joining(
                    "\n", "from_bank,from_account,to_bank,to_account,amount\n", "\n"));
    scene
        .client()
        .site("bank0")
        .send(Request.transfers("rows-" + count, csv.getBytes(UTF_8)))
        .orFail();
  }
}
