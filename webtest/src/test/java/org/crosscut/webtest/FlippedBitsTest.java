package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Retirement;
import org.crosscut.lab.generate.Payments;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * One voter of three has a bit flipped in every kind of file that its data folder has. It must give
 * the answers that it gave, and get rid of each damaged file, which shows that it has noticed.
 * {@code -Dflips.atOnce=1} damages one kind at a time, and {@code -Dflips.seed} other bits.
 */
class FlippedBitsTest {
  private static final int AT_ONCE = Integer.getInteger("flips.atOnce", Integer.MAX_VALUE);
  private static final int K = 4;
  private static final Map<String, List<String>> READS =
      Map.of(
          "bank0",
          List.of(
              LATEST + "/clusters",
              LATEST + "/candidates",
              LATEST + "/flows",
              LATEST + "/labels",
              LATEST + "/members",
              LATEST + "/payments",
              LATEST + "/flow-payments",
              "/v1/case-payments.csv",
              "/v1/watchlist",
              "/v1/sources",
              "/v1/reconciliation"),
          "hub",
          List.of(LATEST + "/clusters", LATEST + "/candidates", LATEST + "/flows", "/v1/members"));

  private final Random random = new Random(Long.getLong("flips.seed", 1));
  private final Set<String> kinds = new TreeSet<>();

  @Test
  void noKindOfFileChangesAnAnswerOrStaysDamaged() throws IOException {
    try (Consortium cluster =
        new Consortium(ClusterSpec.of(List.of("bank0", "bank1"), 3), "-XX:TieredStopAtLevel=1")) {
      long transfers = live(cluster);
      Map<String, List<String>> sound = answers(cluster);
      for (int known = -1; known < kinds.size(); ) {
        known = kinds.size();
        Map<Path, byte[]> damaged = new TreeMap<>();
        for (String site : Published.SITES) {
          cluster.cluster().stop(site + "-1");
          damaged.putAll(damage(site, cluster.cluster().data(site + "-1")));
          cluster.cluster().launch(site + "-1");
        }
        cluster.cluster().awaitHealthy(Consortium.PATIENCE.multipliedBy(2));
        assertEquals(sound, answers(cluster), damaged.keySet().toString());
        Tasks.await(Consortium.PATIENCE, () -> stillDamaged(damaged).isEmpty());
        assertEquals(List.of(), stillDamaged(damaged));
        if (AT_ONCE > kinds.size()) break;
      }
      assertTrue(kinds.size() > 40, kinds.toString());
      for (String site : Published.SITES) {
        assertTrue(cluster.at(site).json("/v1/audit?limit=1000").required("damaged").asInt() > 0);
      }
      cluster.cluster().stop("bank0-2");
      cluster.cluster().stop("hub-2");
      cluster.save("bank0", Published.batch("afterwards", "bank0,x,bank0,y,1"));
      assertEquals(transfers + 1, cluster.round(K).cutOf("bank0").transfers());
    }
  }

  /** Leaves as many kinds of files as it can. Returns the first bank's transfers. */
  private static long live(Consortium cluster) {
    cluster.load(new Payments(2000, 30_000, K, 1).banks(2).rings(3).build());
    cluster.save("bank0", Request.putJson("/v1/sources/" + Published.SOURCE, Published.PROFILE));
    String named = "from_bank,from_account,to_bank,to_account,amount,booking_date,transaction_id\n";
    cluster.save(
        "bank0",
        Request.transfers("named", (named + "bank0,p,bank1,q,5,2026-03-01,T1\n").getBytes(UTF_8)));
    Map<String, String> note = Map.of("note", "seen");
    cluster.save("bank0", Request.postJson("/v1/watchlist/add?account=p", note));
    long transfers = cluster.round(K).cutOf("bank0").transfers();
    cluster.save("bank0", Request.postJson(LATEST + "/candidates/1/pin", note));
    cluster.save("bank0", Request.postJson(LATEST + "/candidates/1/dismiss", note));
    Retirement.retire(
        cluster.cluster(), cluster.cluster().addWorkers("bank0", 1, Reporter.SILENT).getFirst());
    for (String site : Published.SITES) {
      cluster.with(site, "wrong").expect(401, "/v1/audit");
      Path checkpoints = cluster.cluster().data(site + "-1").resolve("log/checkpoints");
      Consortium.await(
          site + " has a checkpoint",
          () ->
              requireNonNull(checkpoints.toFile().list((_, name) -> name.matches("\\d+"))).length
                  > 0);
    }
    cluster.save("bank0", Published.batch("only in the log", "bank0,x,bank0,y,1"));
    return transfers + 1;
  }

  /** A voter may refuse while it mends a file. */
  private static Map<String, List<String>> answers(Consortium cluster) {
    Map<String, List<String>> answers = new TreeMap<>();
    READS.forEach((site, paths) -> {
      List<String> bodies = answers.computeIfAbsent(site, _ -> new ArrayList<>());
      for (String path : paths) {
        Consortium.await(
            site + " answers " + path,
            () -> {
              Reply reply = cluster.at(site).get(path);
              return reply.status() != 503
                  && bodies.add(reply.orFail().text().replaceAll("\"stale\":\\w+", ""));
            });
      }
    });
    return answers;
  }

  /** Damages the newest file of each kind that has not had its turn, and returns what they hold. */
  private Map<Path, byte[]> damage(String site, Path data) throws IOException {
    Map<Path, byte[]> damaged = new TreeMap<>();
    try (Stream<Path> all = Files.walk(data)) {
      for (Path file : all.filter(Files::isRegularFile).sorted().toList().reversed()) {
        byte[] bytes = Files.readAllBytes(file);
        // A segment of the log is laid out ahead, as zeros.
        int used = bytes.length;
        while (used > 0 && bytes[used - 1] == 0) used--;
        if (used == 0 || damaged.size() == AT_ONCE) continue;
        if (!kinds.add(site + " " + kindOf(data.relativize(file), bytes))) continue;
        bytes[random.nextInt(used)] ^= (byte) (1 << random.nextInt(8));
        FileTime modified = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(Files.write(file, bytes), modified);
        damaged.put(file, bytes);
      }
    }
    // Some are links to one file, which has then had several bits flipped.
    for (var each : damaged.entrySet()) each.setValue(Files.readAllBytes(each.getKey()));
    return damaged;
  }

  /** Its path without numbers and ids and, if its content names it, how that begins. */
  private static String kindOf(Path file, byte[] bytes) {
    String path = file.toString().replaceAll("[0-9a-f-]{32,}|\\d+", "#");
    String head = new String(bytes, 0, Math.min(bytes.length, 40), ISO_8859_1);
    return path.endsWith("/#") ? path + head.replaceFirst("(?s).([a-z. -]*).*", " $1") : path;
  }

  /** No line of the audit log is ever changed, and a reader is told of the damaged ones. */
  private static List<Path> stillDamaged(Map<Path, byte[]> damaged) {
    return damaged.keySet().stream()
        .filter(file -> !file.toString().endsWith(".jsonl") && holds(file, damaged.get(file)))
        .toList();
  }

  private static boolean holds(Path file, byte @Nullable [] bytes) {
    try {
      return Arrays.equals(bytes, Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
