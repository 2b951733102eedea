package org.crosscut.bank.round.upload;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.GuessedLabels;

/**
 * Tells each peer the clusters of the accounts that it pays, and hears those of this bank's ghosts.
 * All lists take each step together, and a bank sends all of a step before it waits for any.
 */
final class LabelSwap {

  private final Post post;
  private final int limit;
  private final int[] byRow;
  private final int[] byVertex;
  private final GuessedLabels coder;
  private final Map<Post.Piece, GuessedLabels.Guess> guesses = new ConcurrentHashMap<>();

  /** {@code byVertex} has the labels of the bank's own, and is given the ghosts'. */
  LabelSwap(Post post, int limit, int[] byRow, int[] byVertex) {
    this.post = post;
    this.limit = limit;
    this.byRow = byRow;
    this.byVertex = byVertex;
    this.coder = new GuessedLabels(post.spec().k(), limit);
  }

  /** Collective, as the guess may be. */
  void run(HubPost.Guess guess, Runnable meanwhile) {
    List<Post.Piece> paid = post.labelledPaidPieces();
    long allPaid = post.paidPieces().stream().mapToLong(Post.Piece::size).sum();
    Predicate<Post.Piece> isSampled =
        piece -> GuessedLabels.suit(piece.size(), allPaid, byRow.length);
    post.send(
        paid,
        GhostLabels.TOPIC,
        piece ->
            isSampled.test(piece)
                ? coder.sample(labelsOf(piece))
                : GhostLabels.encode(limit, labelsOf(piece), 0, piece.size()));

    List<Post.Piece> ghosts = post.labelledGhostPieces();
    Map<Post.Piece, byte[]> heard;
    try (var hearing = new Aside<>("ghosts' labels", () -> post.await(ghosts, GhostLabels.TOPIC))) {
      meanwhile.run();
      heard = hearing.await();
    }
    List<Post.Piece> open = where(heard, GuessedLabels::isSample);
    if (!open.isEmpty()) guess.fill(byVertex);
    Parallel.forEach(ghosts.size(), i -> begin(ghosts.get(i), at(heard, ghosts.get(i))));
    mend(paid.stream().filter(isSampled).toList(), open);
    Parallel.forEach(open.size(), i -> store(open.get(i), at(guesses, open.get(i)).labels()));
  }

  private void begin(Post.Piece piece, byte[] message) {
    if (GuessedLabels.isSample(message)) {
      guesses.put(piece, coder.guess(Tables.select(byVertex, post.ghosts(piece)), message));
    } else {
      int[] labels = new int[piece.size()];
      GhostLabels.decode(message, limit, labels, post.runs(piece));
      store(piece, labels);
    }
  }

  /**
   * {@code sampled} are the pieces that peers guess, and {@code open} those that this bank does.
   */
  private void mend(List<Post.Piece> sampled, List<Post.Piece> open) {
    double rate = GuessedLabels.Guess.errorRate(List.copyOf(guesses.values()));
    Map<Post.Piece, byte[]> said = new ConcurrentHashMap<>();
    open.forEach(piece -> said.put(piece, at(guesses, piece).wish(rate)));
    post.send(open, GuessedLabels.WISH_TOPIC, piece -> at(said, piece));
    Map<Post.Piece, byte[]> wishes = post.await(sampled, GuessedLabels.WISH_TOPIC);
    post.send(
        sampled,
        GuessedLabels.ANSWER_TOPIC,
        piece -> coder.answerWish(labelsOf(piece), at(wishes, piece)));

    said.clear();
    post.receive(
        open,
        GuessedLabels.ANSWER_TOPIC,
        (piece, answer) ->
            at(guesses, piece).hear(answer).ifPresent(failures -> said.put(piece, failures)));
    post.send(
        open.stream().filter(said::containsKey).toList(),
        GuessedLabels.FAILURES_TOPIC,
        piece -> at(said, piece));
    Map<Post.Piece, byte[]> failures =
        post.await(where(wishes, GuessedLabels::asksForSyndromes), GuessedLabels.FAILURES_TOPIC);
    post.send(
        where(failures, GuessedLabels::hasFailures),
        GuessedLabels.REST_TOPIC,
        piece -> coder.answerFailures(labelsOf(piece), at(failures, piece)));
    post.receive(
        open.stream().filter(piece -> at(guesses, piece).awaitsRest()).toList(),
        GuessedLabels.REST_TOPIC,
        (piece, rest) -> at(guesses, piece).hearRest(rest));
  }

  private int[] labelsOf(Post.Piece paid) {
    return post.asPaid(paid, byRow);
  }

  private void store(Post.Piece piece, int[] labels) {
    int[] ghosts = post.ghosts(piece);
    for (int i = 0; i < labels.length; i++) byVertex[ghosts[i]] = labels[i];
  }

  private static <T> T at(Map<Post.Piece, T> byPiece, Post.Piece piece) {
    return Objects.requireNonNull(byPiece.get(piece));
  }

  private static List<Post.Piece> where(Map<Post.Piece, byte[]> messages, Predicate<byte[]> test) {
    return messages.keySet().stream().filter(piece -> test.test(at(messages, piece))).toList();
  }
}
