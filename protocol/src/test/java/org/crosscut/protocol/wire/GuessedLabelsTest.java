package org.crosscut.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.base.codec.FormatException;
import org.junit.jupiter.api.Test;

class GuessedLabelsTest {
  @Test
  void syndromesMendAsManyErrorsAsTheyAreForAndRefuseMore() {
    SplittableRandom random = new SplittableRandom(1);
    for (int bits = ReedSolomon.FEWEST_BITS; bits <= 17; bits++) {
      ReedSolomon code = new ReedSolomon(bits);
      for (int trial = 0; trial < 200; trial++) {
        int[] word = random.ints(random.nextInt(130, 256), 0, 1 << bits).toArray();
        int errors = random.nextInt(1, 120);
        int[] guess = word.clone();
        for (int place : random.ints(0, word.length).distinct().limit(errors).toArray()) {
          guess[place] ^= random.nextInt(1, 1 << bits);
        }
        int tooFew = code.syndromesFor(random.nextInt(errors));
        assertFalse(
            code.mendInPlace(guess, 0, word.length, code.syndromes(word, 0, word.length, tooFew)));
        int enough = code.syndromesFor(errors);
        assertTrue(
            code.mendInPlace(guess, 0, word.length, code.syndromes(word, 0, word.length, enough)));
        assertArrayEquals(word, guess);
      }
    }
  }

  @Test
  void anyGuessEndsAsTheTrueLabels() {
    SplittableRandom random = new SplittableRandom(2);
    for (int k : new int[] {1, 2, 200, 256, 2000, 65_536}) {
      for (double rate : new double[] {0, 0.02, 0.2, 0.4, 1}) {
        int limit = k + random.nextInt(3) * k;
        int[] labels =
            random.ints(random.nextInt(GuessedLabels.FEWEST_GHOSTS, 9000), 0, limit).toArray();
        exchange(k, limit, labels, spoiled(labels, k, 0, rate, random));
        // The sample is right, and so misleads.
        exchange(k, limit, labels, spoiled(labels, k, 500, rate, random));
      }
    }
  }

  @Test
  void bytesFollowTheWrongGuesses() {
    SplittableRandom random = new SplittableRandom(3);
    int[] labels = random.ints(80_000, 0, 2000).toArray();
    Map.of(0.0, 0.5, 0.1, 3.5, 0.9, 11.1)
        .forEach((rate, mostBits) -> {
          int[] guess = spoiled(labels, 2000, 0, rate, new SplittableRandom(4));
          double bits = 8.0 * exchange(2000, 2000, labels, guess) / labels.length;
          assertTrue(bits < mostBits, bits + " bits a label with errors of " + rate);
        });
  }

  @Test
  void aGhostInAnotherIslandThanItsPayerIsNoticed() {
    int[] labels = new int[2000];
    int[] guess = labels.clone();
    labels[1500] = 300;
    guess[1500] = 301;
    IntStream.range(0, 1000).forEach(i -> labels[i] = guess[i] = i % 300);
    assertThrows(FormatException.class, () -> exchange(300, 302, labels, guess));
  }

  private static int[] spoiled(
      int[] labels, int k, int from, double rate, SplittableRandom random) {
    int[] guess = labels.clone();
    for (int i = from; i < guess.length; i++) {
      if (guess[i] < k && random.nextDouble() < rate) guess[i] = random.nextInt(k);
    }
    return guess;
  }

  /** Returns the bytes that it took. */
  private static int exchange(int k, int limit, int[] labels, int[] guessed) {
    GuessedLabels coder = new GuessedLabels(k, limit);
    List<byte[]> sent = new ArrayList<>(List.of(coder.sample(labels)));
    GuessedLabels.Guess guess = coder.guess(guessed, sent.getLast());
    sent.add(guess.wish(GuessedLabels.Guess.errorRate(List.of(guess))));
    sent.add(coder.answerWish(labels, sent.getLast()));
    guess.hear(sent.getLast()).ifPresent(sent::add);
    assertEquals(GuessedLabels.asksForSyndromes(sent.get(1)), sent.size() == 4);
    assertEquals(guess.awaitsRest(), sent.size() == 4 && GuessedLabels.hasFailures(sent.getLast()));
    if (guess.awaitsRest()) {
      sent.add(coder.answerFailures(labels, sent.getLast()));
      guess.hearRest(sent.getLast());
    }
    assertArrayEquals(labels, guess.labels());
    return sent.stream().mapToInt(message -> message.length).sum();
  }
}
