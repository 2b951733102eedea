package org.crosscut.lab.faults.nemesis;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.site.http.NodeStatus;
import org.crosscut.site.http.VoterList;

/**
 * Gives one site after another a fourth voter, and then removes one of the four, every other time
 * its leader. A blow falls on that site in the middle of each change.
 */
public record Reseatings(long seed, int count) {
  private static final List<Fault.Kind> BLOWS =
      List.of(
          Fault.Kind.KILL_LEADER,
          Fault.Kind.KILL_FOLLOWER,
          Fault.Kind.PAUSE_LEADER,
          Fault.Kind.KILL_SITE,
          Fault.Kind.EMPTY_DISK);

  /** A newcomer first copies the log. A removal is only two entries. */
  private static final int ADDING_MILLIS = 1500;

  private static final int REMOVING_MILLIS = 100;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** It ends early if a site fails to recover. */
  public void run(Nemesis nemesis) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> sites = nemesis.bed().sites();
    for (int turn = 0; turn < count; turn++) {
      SiteClient site = nemesis.bed().cluster().client().site(sites.get(turn % sites.size()));
      if (!add(nemesis, site, random)) return;
      String any = site.nodes().get(random.nextInt(site.nodes().size()));
      String leaver = turn % 2 == 0 ? site.findLeader().orElse(any) : any;
      if (!remove(nemesis.without(leaver), site, leaver, random)) return;
    }
  }

  private static boolean add(Nemesis nemesis, SiteClient site, SplittableRandom random) {
    List<String> before = site.nodes();
    BooleanSupplier change =
        () ->
            nemesis.order(
                Fault.Kind.ADD_VOTER,
                site.site(),
                () -> nemesis.bed().cluster().voters(Reporter.SILENT).addHere(site.site()),
                () -> site.nodes().stream().filter(node -> !before.contains(node)).toList());
    Duration delay = Duration.ofMillis(random.nextInt(ADDING_MILLIS));
    Runnable moment =
        () -> {
          Tasks.await(
              PATIENCE,
              () -> list(site, Request.get("/v1/voters")).voting().all().size() > before.size());
          Tasks.sleep(delay);
        };
    return strikeDuring(nemesis, site, change, moment, random);
  }

  /** The node is unlisted only after the blow, which may have to start it again. */
  private static boolean remove(
      Nemesis nemesis, SiteClient site, String leaver, SplittableRandom random) {
    Request step = Request.postJson("/v1/voters/remove", Map.of("node", leaver));
    BooleanSupplier change =
        () -> Tasks.await(PATIENCE, () -> list(site, step).waitingFor() == null);
    Duration delay = Duration.ofMillis(random.nextInt(REMOVING_MILLIS));
    Runnable order =
        () -> {
          if (!strikeDuring(nemesis, site, change, () -> Tasks.sleep(delay), random)) {
            throw new Failure("the removal has not ended well");
          }
          nemesis.bed().cluster().voters(Reporter.SILENT).remove(leaver);
        };
    return nemesis.order(Fault.Kind.REMOVE_VOTER, site.site(), order, () -> List.of(leaver));
  }

  private static VoterList list(SiteClient site, Request request) {
    return site.send(request.withTimeout(Call.TIMEOUT), PATIENCE).orFail().as(VoterList.class);
  }

  /** The change begins once the site is whole, since it is not whole again until that has ended. */
  private static boolean strikeDuring(
      Nemesis nemesis,
      SiteClient site,
      BooleanSupplier change,
      Runnable moment,
      SplittableRandom random) {
    Blow blow = Blow.draw(BLOWS.get(random.nextInt(BLOWS.size())), site.site(), random);
    Aim aim = new Aim(nemesis.bed(), blow, random.split());
    FutureTask<Boolean> changed = new FutureTask<>(change::getAsBoolean);
    Function<NodeStatus, List<String>> victims =
        leader -> {
          Thread.startVirtualThread(changed);
          moment.run();
          return aim.victims(leader);
        };
    return nemesis.strike(blow, victims, () -> Tasks.sleep(blow.length())) && Tasks.result(changed);
  }
}
