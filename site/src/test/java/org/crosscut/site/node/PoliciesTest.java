package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.base.Weighting;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.Test;

class PoliciesTest {
  @Test
  void theLongestWindowCountsUntilAllVotersAgree() {
    List<Member> voters =
        Stream.of("a", "b", "c").map(name -> new Member(name, "", null, true, 0, 0, 0)).toList();
    Policies policies =
        new Policies(
            new NodeConfig(
                NodeConfig.VERSION,
                "north",
                "a",
                "",
                "",
                "",
                List.of("north"),
                voters,
                Map.of(),
                null,
                false,
                false,
                window(2),
                null,
                null),
            () -> VoterSet.first(List.of("a", "b", "c")));
    assertEquals(0, policies.windowDays());
    policies.hear("b", window(2));
    assertEquals(2, policies.windowDays());
    policies.hear("c", window(90));
    assertEquals(90, policies.windowDays());
    assertTrue(policies.trouble().orElseThrow().contains("node.json of c"));
    policies.hear("b", Policy.DEFAULT);
    assertEquals(0, policies.windowDays());

    policies.hear("b", window(2));
    policies.hear("c", window(2));
    assertEquals(2, policies.windowDays());
    assertEquals(Optional.empty(), policies.trouble());
  }

  @Test
  void aPolicyFromBeforeFlowsDoesNotConsentToThem() {
    byte[] old = "{\"kept_clusterings\": 7, \"weights\": \"amount\"}".getBytes(UTF_8);
    assertFalse(Json.read(old, Policy.class).searchesFlows());
    assertTrue(Json.read(Json.write(Policy.DEFAULT), Policy.class).searchesFlows());
  }

  private static Policy window(int days) {
    return new Policy(7, Weighting.AMOUNT, "P" + days + "D", null);
  }
}
