package org.crosscut.hub.node;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.hub.groups.GroupService;
import org.crosscut.hub.groups.Workshop;
import org.crosscut.hub.round.HubResult;
import org.crosscut.hub.round.HubRound;
import org.crosscut.hub.timeline.Timelines;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.MarkBook;
import org.crosscut.site.engine.Computation;
import org.crosscut.site.engine.Engine;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ClusteringRoutes;
import org.crosscut.site.http.Dismissals;
import org.crosscut.site.http.GroupRoutes;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.StatusRoutes;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.crosscut.site.node.Worker;

/** Starts a node of the hub. */
public final class HubNode {
  private HubNode() {}

  public static Node start(NodeConfig config, Engine.Launch engine) throws IOException {
    Node node = new Node(config, engine);
    Worker worker = new Worker(node);
    if (config.self().voter()) {
      MarkBook marks = new MarkBook(node.path("watermarks"), config.banks().size());
      Diary diary = new Diary(node.path("jury"), Instant.now());
      HubRole role =
          new HubRole(
              config,
              marks,
              new Juror(diary, InstantSource.system()),
              node.credentials().formerMembers());
      var voter = Voter.start(node, worker, role);
      marks.start(node, () -> !voter.log().identity().isEmpty());
      voter.recallSilence(diary.outages(Instant.now()));
      Jury jury = role.convene(voter);
      ServedClusterings servedClusterings = new ServedClusterings(voter);
      Api api = new Api(voter, servedClusterings);
      RoundDesk desk = new RoundDesk(voter, jury);
      StatusRoutes.add(api, voter);
      ClusteringRoutes.add(api, servedClusterings, Dismissals.NONE);
      GroupRoutes.add(api, servedClusterings);
      HubRoutes.add(api, servedClusterings, desk, new Timelines(voter));
      Promotion.add(api, voter);
      RoundWatch.start(voter, api);
      GroupService.startAt(voter);
      api.start();
      if (config.policy().schedule() != null) {
        Scheduler.start(voter, desk, config.policy().schedule());
      }
    } else {
      GroupService.startAtWorker(node);
    }
    return node;
  }

  /** The program of every rank. */
  public static Computation computation(RoundSpec spec, Workshop workshop) {
    HubRound round = new HubRound(spec);
    return rank -> {
      ByteReader brief = new ByteReader(rank.brief());
      Instant requestedAt = Instant.ofEpochSecond(brief.readLong());
      byte[] outcome = brief.readBytes();
      List<String> banksThen = List.of(Json.read(brief.readBytes(), String[].class));
      Outcome previous =
          outcome.length == 0 ? null : Outcome.decode(outcome).among(banksThen, spec.banks());
      try (Workshop.Handover handover = workshop.new Handover(rank)) {
        return round
            .leaving(handover)
            .run(rank.team(), rank.courier(), previous, requestedAt, rank.progress())
            .map(HubResult::encode)
            .orElse(new byte[0]);
      }
    };
  }
}
