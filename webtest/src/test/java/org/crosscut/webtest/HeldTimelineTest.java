package org.crosscut.webtest;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.protocol.timeline.Timeline;
import org.junit.jupiter.api.Test;

/** Below level 4, a hub's voters do not tell each other their times. */
class HeldTimelineTest {
  private static final ClusterSpec SPEC =
      ClusterSpec.of(List.of("east"), 1)
          .withSizes(new ClusterSpec.Size(1, 0), new ClusterSpec.Size(3, 0));

  @Test
  void oneVotersTimesDoNotPassForTheHubs() {
    try (Consortium consortium = new Consortium(SPEC)) {
      consortium.holdAtOldestLevel("hub", SPEC);
      consortium.save("east", Published.batch("all", "east,a,east,b,10", "east,b,east,c,10"));
      consortium.cluster().setEnginePaused("east-1", true);
      long id = consortium.cluster().client().startRound(RoundRequest.of(1));
      String round = "/v1/rounds/" + id;
      Caller hub = consortium.at("hub");
      Consortium.await(
          "the hub waits for the upload",
          () -> hub.json(round).at("/sites/hub/stage").asString("").equals("sparsify"));
      consortium.cluster().setEnginePaused("east-1", false);
      Consortium.await(
          "it is published", () -> hub.json(round).path("state").asString().equals("published"));

      Timeline timeline = hub.expect(200, Request.get(round + "/timeline")).as(Timeline.class);
      Timeline.Site own = requireNonNull(timeline.sites().get("hub"));
      assertFalse(own.measured(), own.toString());
      assertTrue(
          own.stages().stream().anyMatch(it -> it.stage().equals("sparsify")), own.toString());
    }
  }
}
