package org.crosscut.bank.round.close;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.EqualityTests;

/**
 * Finds out which of the incomes that fit a peer's rounded sums are also equal to the cent. Both
 * banks number the watched payees between them in the order of their places.
 */
final class ExactIncome {
  /** Each takes 68 bytes. Where there are more payees, neighbours share a test. */
  private static final int TESTS_A_BANK = 128;

  private final Post post;
  private final String key;
  private final SortedMap<Integer, List<Sum>> paid = new TreeMap<>();
  private final SortedMap<Integer, BitSet> asked = new TreeMap<>();

  /** {@code key} is this round's, and no other site has it. */
  ExactIncome(Post post, byte[] key) {
    this.post = post;
    this.key = HexFormat.of().formatHex(key);
  }

  /** The peer will ask about these. */
  void expect(int peer, List<Sum> sums) {
    paid.put(peer, sums);
  }

  /** {@link #settle} clears those of {@code fitting} that are not confirmed. */
  void ask(int peer, List<Sum> mirrored, BitSet fitting) {
    asked.put(peer, fitting);
    post.courier()
        .send(
            peer,
            EqualityTests.QUESTION_TOPIC,
            tests("asks", peer).ask(fitting, texts(mirrored, fitting)));
  }

  /** Comes after all questions, so that no two banks wait for each other. */
  void settle() {
    receive(
        paid,
        EqualityTests.QUESTION_TOPIC,
        (peer, question) ->
            post.courier()
                .send(
                    peer.getKey(),
                    EqualityTests.ANSWER_TOPIC,
                    tests("answers", peer.getKey())
                        .answer(question, fitting -> texts(peer.getValue(), fitting))));
    receive(
        asked,
        EqualityTests.ANSWER_TOPIC,
        (peer, answer) -> {
          BitSet equal = tests("asks", peer.getKey()).passed(answer);
          List<List<Integer>> groups = groups(peer.getValue());
          for (int test = 0; test < groups.size(); test++) {
            if (!equal.get(test)) groups.get(test).forEach(peer.getValue()::clear);
          }
        });
  }

  private <T> void receive(
      SortedMap<Integer, T> byPeer, String topic, BiConsumer<Map.Entry<Integer, T>, byte[]> take) {
    var heard =
        post.courier()
            .receiveAll(
                byPeer.keySet().stream().map(peer -> new Courier.From(peer, topic)).toList())
            .iterator();
    byPeer.entrySet().forEach(peer -> take.accept(peer, heard.next()));
  }

  private EqualityTests tests(String side, int peer) {
    return new EqualityTests(key + " " + side + " " + peer);
  }

  private List<List<Integer>> groups(BitSet payees) {
    int size = Math.ceilDiv(payees.cardinality(), Math.max(1, TESTS_A_BANK / post.spec().hub()));
    return payees.stream().boxed().gather(Gatherers.windowFixed(Math.max(1, size))).toList();
  }

  private List<String> texts(List<Sum> sums, BitSet payees) {
    return groups(payees).stream()
        .map(group ->
            group.stream()
                .map(at -> sums.get(at).amount().stripTrailingZeros().toPlainString())
                .collect(Collectors.joining(" ")))
        .toList();
  }
}
