package org.crosscut.lab.faults.nemesis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.crosscut.base.codec.Packed;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.Admissions;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.history.Workload;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.MemberList;

/**
 * Has banks join for a while, one after another, and strikes a blow during each admission and
 * departure. Every other one is cut off, and leaves on the word of all the others.
 */
public record Guests(Plan plan, int count) {
  private static final List<Fault.Kind> BLOWS =
      List.of(
          Fault.Kind.KILL_LEADER,
          Fault.Kind.PAUSE_LEADER,
          Fault.Kind.SHORT_CUT,
          Fault.Kind.KILL_SITE,
          Fault.Kind.EMPTY_DISK);
  private static final int LATEST_BLOW_MILLIS = 1500;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** It ends early if a site fails to recover. */
  public void run(Nemesis nemesis) {
    SplittableRandom random = new SplittableRandom(plan.seed());
    LocalCluster cluster = nemesis.bed().cluster();
    Admissions admissions = new Admissions(cluster.folder(), Reporter.SILENT);
    Workload workload = new Workload(plan);
    for (int turn = 0; turn < count; turn++) {
      String guest = "guest" + turn;
      cluster.startNewcomer(guest, Reporter.SILENT);
      byte[] rows = Packed.join(workload.csv(_ -> {}), workload.guestRows(guest).getBytes(UTF_8));
      cluster.client().site(guest).send(Request.transfers(guest, rows)).orFail();
      if (!change(
          nemesis, Fault.Kind.ADMISSION, guest, random, () -> admissions.admit(guest, null)))
        return;
      awaitExport(nemesis);
      boolean left =
          turn % 2 == 0
              ? change(
                  nemesis,
                  Fault.Kind.DEPARTURE,
                  guest,
                  random,
                  () -> leave(cluster.client(), guest, List.of(guest)))
              : expel(nemesis, guest, random);
      if (!left) return;
      // An audit of its last clusterings needs it running.
      awaitExport(nemesis);
      cluster.leave(guest, Reporter.SILENT);
    }
  }

  /** A round is refused for its outage while one word is still lacking. */
  private boolean expel(Nemesis nemesis, String guest, SplittableRandom random) {
    ClusterClient client = nemesis.bed().cluster().client();
    AtomicBoolean left = new AtomicBoolean();
    Blow outage = Blow.draw(Fault.Kind.LONG_CUT, guest, random);
    Runnable meanwhile =
        () -> {
          plan.banks().stream().skip(1).forEach(bank -> move(client, bank, guest));
          Tasks.sleep(outage.length());
          left.set(
              change(
                  nemesis,
                  Fault.Kind.DEPARTURE,
                  guest,
                  random,
                  () -> leave(client, guest, plan.banks().subList(0, 1))));
        };
    return nemesis.strike(outage, meanwhile) && left.get();
  }

  private boolean change(
      Nemesis nemesis, Fault.Kind kind, String guest, SplittableRandom random, Runnable order) {
    String victim =
        random.nextBoolean()
            ? NodeConfig.HUB
            : plan.banks().get(random.nextInt(plan.banks().size()));
    Blow blow = Blow.draw(BLOWS.get(random.nextInt(BLOWS.size())), victim, random);
    Duration delay = Duration.ofMillis(random.nextInt(LATEST_BLOW_MILLIS));
    return nemesis.strikeDuring(() -> nemesis.order(kind, guest, order), blow, delay);
  }

  private static void leave(ClusterClient client, String guest, List<String> speakers) {
    speakers.forEach(bank -> move(client, bank, guest));
    BooleanSupplier gone =
        () ->
            !client
                .hub()
                .send(Request.get("/v1/members"))
                .orFail()
                .as(MemberList.class)
                .present()
                .contains(guest);
    if (!Tasks.await(PATIENCE, gone)) throw new Failure(guest + " is still a member");
  }

  private static void move(ClusterClient client, String bank, String guest) {
    client.site(bank).send(Request.postJson("/v1/members/leave", Map.of("bank", guest))).orFail();
  }

  /** Waits until a round that has yet to begin is exported, and so all before it. */
  private static void awaitExport(Nemesis nemesis) {
    RoundWatch rounds = new RoundWatch(nemesis.bed().cluster().client().hub());
    long first = rounds.newest() + 1;
    Tasks.await(
        PATIENCE,
        () ->
            LongStream.rangeClosed(first, rounds.newest())
                .mapToObj(id -> History.export(nemesis.history().folder(), id))
                .anyMatch(export -> Files.exists(export.resolve("clustering.json"))));
  }
}
