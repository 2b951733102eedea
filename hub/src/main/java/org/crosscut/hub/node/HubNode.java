package org.crosscut.hub.node;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ClusteringRoutes;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.StatusRoutes;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.crosscut.site.node.Worker;

/** Starts a node of the hub. */
public final class HubNode {
  private HubNode() {}

  public static Node start(NodeConfig config) throws IOException {
    Node node = new Node(config);
    Worker worker = new Worker(node, HubRole::computation);
    if (config.self().voter()) {
      MarkBook marks = new MarkBook(node.path("watermarks"), config.banks().size());
      Diary diary = new Diary(node.path("jury"), Instant.now());
      HubRole role = new HubRole(config, marks, new Juror(diary, InstantSource.system()));
      var voter = Voter.start(node, worker, role);
      marks.start(node, () -> !voter.log().identity().isEmpty());
      voter.recallSilence(diary.outages(Instant.now()));
      Jury jury = role.convene(voter);
      Api api = new Api(voter);
      ServedClusterings servedClusterings = new ServedClusterings(voter);
      RoundDesk desk = new RoundDesk(voter, jury);
      StatusRoutes.add(api, voter);
      ClusteringRoutes.add(api, servedClusterings);
      HubRoutes.add(api, servedClusterings, desk);
      Promotion.add(api, voter);
      RoundWatch.start(voter, api);
      api.start();
      if (config.policy().schedule() != null) {
        Scheduler.start(voter, desk, config.policy().schedule());
      }
    }
    return node;
  }
}
