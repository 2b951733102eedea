package org.crosscut.hub.round;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.GuessedLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.Topics;

/**
 * Tells each bank the labels in those of its lists of ghosts that {@linkplain GhostLabels#viaHub
 * come from the hub}, as one list. Rank 0 speaks, and all methods are collective.
 */
final class ShortLists {
  private final Graph graph;
  private final Layout layout;
  private final int k;
  private final int limit;

  /** The banks that have any. */
  private final List<Integer> payers;

  /** By payer, this rank's stretch of their vertices. */
  private final List<int[]> vertices;

  /** By payer, at rank 0. */
  private final List<int[]> labels;

  /** {@code label} is by slot. */
  ShortLists(Merged merged, int[] label, int k, int limit) {
    this.graph = merged.graph();
    this.layout = merged.layout();
    this.k = k;
    this.limit = limit;
    this.payers =
        IntStream.range(0, layout.banks()).filter(payer -> runs(payer).length > 1).boxed().toList();
    this.vertices =
        Parallel.map(
            layout.banks(),
            payer ->
                merged
                    .ghosts()
                    .of(payer, peer -> GhostLabels.viaHub(layout.banks(), ghosts(payer, peer))));
    this.labels = gather(label);
  }

  private int ghosts(int payer, int peer) {
    return layout.header(payer).peers().get(peer).ghosts();
  }

  private int[] runs(int payer) {
    return GhostLabels.runsViaHub(layout.banks(), peer -> ghosts(payer, peer));
  }

  private List<int[]> gather(int[] label) {
    if (payers.isEmpty()) return List.of();
    List<int[]> own = vertices.stream().map(int[]::clone).toList();
    Tables.lookUpInPlace(graph.team(), graph.partition(), label, own);
    return own.stream().map(stretch -> Collectives.gather(graph.team(), stretch)).toList();
  }

  private boolean isGuessed(int payer) {
    return GuessedLabels.suit(
        labels.get(payer).length, layout.ghosts().total(), graph.partition().total());
  }

  /** Sends the labels, or their samples. */
  void send(Courier courier) {
    if (graph.team().rank() > 0) return;
    GuessedLabels coder = new GuessedLabels(k, limit);
    send(
        courier,
        payers,
        GhostLabels.TOPIC,
        payer ->
            isGuessed(payer)
                ? coder.sample(labels.get(payer))
                : GhostLabels.encode(limit, labels.get(payer), runs(payer)));
  }

  /** Answers the banks that got samples. */
  void mend(Courier courier) {
    if (graph.team().rank() > 0) return;
    GuessedLabels coder = new GuessedLabels(k, limit);
    List<Integer> guessing = payers.stream().filter(this::isGuessed).toList();
    byte[][] wishes = await(courier, guessing, GuessedLabels.WISH_TOPIC);
    send(
        courier,
        guessing,
        GuessedLabels.ANSWER_TOPIC,
        payer -> coder.answerWish(labels.get(payer), wishes[payer]));
    List<Integer> mending =
        guessing.stream().filter(payer -> GuessedLabels.asksForSyndromes(wishes[payer])).toList();
    byte[][] failures = await(courier, mending, GuessedLabels.FAILURES_TOPIC);
    send(
        courier,
        mending.stream().filter(payer -> GuessedLabels.hasFailures(failures[payer])).toList(),
        GuessedLabels.REST_TOPIC,
        payer -> coder.answerFailures(labels.get(payer), failures[payer]));
  }

  /** Passes on what the ghosts' banks have changed. {@code refined} is by slot. */
  void sendChanges(Courier courier, int[] refined) {
    List<int[]> after = gather(refined);
    if (graph.team().rank() > 0) return;
    send(
        courier,
        payers,
        LabelChanges.TOPIC,
        payer -> {
          int count = after.get(payer).length;
          return LabelChanges.between(labels.get(payer), after.get(payer), count).encode(k, count);
        });
  }

  private static void send(
      Courier courier, List<Integer> banks, String topic, IntFunction<byte[]> encode) {
    List<byte[]> coded = Parallel.map(banks.size(), i -> encode.apply(banks.get(i)));
    for (int i = 0; i < banks.size(); i++)
      courier.send(banks.get(i), Topics.piece(topic, 0), coded.get(i));
  }

  /** By bank. */
  private byte[][] await(Courier courier, List<Integer> banks, String topic) {
    List<byte[]> arrived =
        courier.receiveAll(
            banks.stream().map(bank -> new Courier.From(bank, Topics.piece(topic, 0))).toList());
    byte[][] byBank = new byte[layout.banks()][0];
    for (int i = 0; i < banks.size(); i++) byBank[banks.get(i)] = arrived.get(i);
    return byBank;
  }
}
