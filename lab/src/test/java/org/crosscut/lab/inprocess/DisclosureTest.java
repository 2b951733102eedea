package org.crosscut.lab.inprocess;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.WeightCode;
import org.crosscut.hub.round.AuditGraph;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.InProcessRound.Result;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.node.inprocess.Switchboard.Message;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.Credits;
import org.crosscut.protocol.wire.EqualityTests;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.junit.jupiter.api.Test;

/** What a round's messages tell the sites that get them. */
class DisclosureTest extends Rounds {
  @Test
  void theHubHearsNoAccountAndSeesOtherPseudonymsEachRound() throws IOException {
    Switchboard links = new Switchboard();
    Result first = round(PAYMENTS, false, 1).attempt(links, _ -> 1);
    String heard =
        links.messages().stream()
            .filter(message -> message.to() == HUB)
            .map(message -> new String(message.body(), ISO_8859_1))
            .collect(Collectors.joining());
    for (int account = 0; account < PAYMENTS.accounts(); account++) {
      assertFalse(heard.contains(Dataset.accountName(account)));
    }
    List<String> before = pseudonyms(first, 0);
    List<String> after =
        pseudonyms(round(PAYMENTS, false, 2).attempt(new Switchboard(), _ -> 1), 0);
    assertTrue(
        IntStream.range(0, before.size()).filter(i -> before.get(i).equals(after.get(i))).count()
            < 30);
  }

  @Test
  void theMeasuredErrorDoesNotUndoTheRoundingOfAWeight() throws IOException {
    List<String> banks = List.of("a", "b", "c");
    List<Snapshot> snapshots = new ArrayList<>();
    for (int bank = 0; bank < banks.size(); bank++) {
      LocalLedger ledger = ledger(banks, bank);
      ledger.add(banks.get(bank), "payer", "a", "payee", (4096 + 111 * bank) + ".37");
      snapshots.add(ledger.cut());
    }
    RoundSpec spec = new RoundSpec(1, 1, 0.1, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
    Switchboard links = new Switchboard();
    new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(links, _ -> 1);
    assertEquals(
        List.of(0.1, 0.1, 0.1),
        links.messages().stream()
            .filter(message -> message.topic().equals(Upload.TOPIC))
            .map(message -> Upload.open(message.body(), 1, message.from()))
            .map(upload -> upload.header().errors().get(UploadHeader.MEASURED))
            .toList());
  }

  @Test
  void anIslandOfOnePairShowsOnlyACoarseWeight() throws IOException {
    List<String> banks = List.of("a", "b");
    LocalLedger payer = ledger(banks, 0);
    for (int payee = 0; payee < 20; payee++) {
      payer.add("a", "x", "b", "y" + payee, "5");
    }
    int[] amounts = IntStream.range(0, 40).map(i -> 250_000 + 2000 * i).toArray();
    for (int amount : amounts) {
      payer.add("a", "payer" + amount, "b", "payee" + amount, Integer.toString(amount));
    }
    RoundSpec spec = new RoundSpec(1, 1, 0.5, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
    Result result =
        new InProcessRound(spec, List.of(payer.cut(), ledger(banks, 1).cut()), _ -> Progress.NONE)
            .attempt(new Switchboard(), _ -> 2);
    double[] shown =
        Outcome.decode(result.hub().outcome()).clusters().stream()
            .skip(1)
            .mapToDouble(island -> island.volume() / 2)
            .toArray();
    assertEquals(amounts.length, shown.length);
    assertTrue(DoubleStream.of(shown).distinct().count() <= 3);
    assertEquals(1, DoubleStream.of(shown).sum() / IntStream.of(amounts).sum(), 0.005);
  }

  @Test
  void soDoesACutOfOnePair() throws IOException {
    List<String> banks = List.of("a");
    LocalLedger ledger = ledger(banks, 0);
    for (int account = 0; account < 8; account++) {
      ledger.add("a", "x" + account, "a", "x" + (account + 2) % 8, "100000");
    }
    ledger.add("a", "x0", "a", "x1", "1100");
    RoundSpec spec = new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
    Result result =
        new InProcessRound(spec, List.of(ledger.cut()), _ -> Progress.NONE)
            .attempt(new Switchboard(), _ -> 1);
    double cut = Outcome.decode(result.hub().outcome()).clusters().getFirst().cut();
    assertEquals(1, cut / WeightCode.round(1100), 0.005);
  }

  @Test
  void soDoesTheInsideOfAClusterOfOnePair() throws IOException {
    List<String> banks = List.of("a");
    LocalLedger ledger = ledger(banks, 0);
    ledger.add("a", "x", "a", "y", "1100");
    RoundSpec spec = new RoundSpec(1, 1, 0.1, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
    Result result =
        new InProcessRound(spec, List.of(ledger.cut()), _ -> Progress.NONE)
            .attempt(new Switchboard(), _ -> 1);
    double volume = Outcome.decode(result.hub().outcome()).clusters().getFirst().volume();
    assertEquals(2, volume / WeightCode.round(1100), 0.01);
  }

  @Test
  void theAuditShowsEachBoundaryEdgeOnceAtItsPayer() throws IOException {
    List<String> banks = List.of("a", "b");
    List<Snapshot> snapshots = new ArrayList<>();
    for (int bank = 0; bank < 2; bank++) {
      LocalLedger ledger = ledger(banks, bank);
      ledger.add("a", "x", "b", "y", "100");
      ledger.add("b", "y", "a", "x", "7");
      ledger.add("b", "y", "a", "receives, only", "3");
      snapshots.add(ledger.cut());
    }
    RoundSpec spec = new RoundSpec(1, 1, 0.5, 1, Method.MULTILEVEL, banks, true, Weighting.AMOUNT);
    Result result =
        new InProcessRound(spec, snapshots, _ -> Progress.NONE).attempt(new Switchboard(), _ -> 2);
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    AuditGraph.writeCsv(Objects.requireNonNull(result.hub().auditGraph()), csv);
    Map<String, Float> edges = new HashMap<>();
    for (String line : csv.toString(UTF_8).lines().skip(1).toList()) {
      String[] field = line.split(",", -1);
      String payer = pseudonyms(result, banks.indexOf(field[0])).get(Integer.parseInt(field[1]));
      String payee = pseudonyms(result, banks.indexOf(field[2])).get(Integer.parseInt(field[3]));
      assertNull(edges.put(payer + ">" + payee, Float.valueOf(field[4])));
    }
    assertEquals(
        Map.of(
            "x>y",
            WeightCode.round(100),
            "y>x",
            WeightCode.round(7),
            "y>\"receives, only\"",
            WeightCode.round(3)),
        edges);
  }

  @Test
  void aBankHearsFromItsPeersTheClustersOfItsPayeesAndNoOthers() {
    Switchboard links = new Switchboard();
    int[] label = labels(PAYMENTS, round(PAYMENTS, true, 1).attempt(links, _ -> 2));
    assertEquals(
        Set.of(
            "align",
            "ghost-classes",
            "ghost-support",
            GhostLabels.TOPIC,
            LabelChanges.TOPIC,
            Credits.TOPIC,
            EqualityTests.QUESTION_TOPIC,
            EqualityTests.ANSWER_TOPIC),
        links.messages().stream()
            .filter(message -> message.from() != HUB && message.to() != HUB)
            .map(Message::kind)
            .collect(Collectors.toSet()));
    for (int payer = 0; payer < HUB; payer++) {
      for (int peer : List.of((payer + 1) % HUB, (payer + 2) % HUB)) {
        int[] expected = payees(payer, peer).map(account -> label[account]).sorted().toArray();
        assertTrue(expected.length > K);
        int[] heard = clustersHeard(links.courier(payer), peer, expected.length);
        assertArrayEquals(expected, IntStream.of(heard).sorted().toArray());
      }
    }
  }

  private static IntStream payees(int payersBank, int ownBank) {
    BitSet paid = new BitSet();
    for (int chunk = 0; chunk < PAYMENTS.chunks(); chunk++) {
      PAYMENTS.transfers(
          chunk,
          (payer, payee, _) -> {
            if (PAYMENTS.bankOf()[payer] == payersBank && PAYMENTS.bankOf()[payee] == ownBank) {
              paid.set(payee);
            }
          });
    }
    return paid.stream();
  }

  /** Decoding fails if a message holds more than so many labels. */
  private static int[] clustersHeard(Courier courier, int peer, int count) {
    int limit = Assignment.decode(courier.receive(HUB, Assignment.TOPIC)).limit();
    int[] heard = new int[count];
    byte[] first = courier.receive(peer, Topics.piece(GhostLabels.TOPIC, 0));
    GhostLabels.decode(first, limit, heard, 0, count);
    LabelChanges changes =
        LabelChanges.decode(courier.receive(peer, Topics.piece(LabelChanges.TOPIC, 0)), K, count);
    for (int i = 0; i < changes.places().length; i++) {
      heard[changes.places()[i]] = changes.labels()[i];
    }
    return heard;
  }

  private static List<String> pseudonyms(Result result, int bank) {
    return new String(result.banks().get(bank).pseudonymsCsv(), UTF_8)
        .lines()
        .skip(1)
        .map(line -> line.split(",", 2)[1])
        .toList();
  }
}
