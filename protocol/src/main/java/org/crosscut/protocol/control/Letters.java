package org.crosscut.protocol.control;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One site's messages to this one in a round, over all attempts at both ends. Not thread-safe.
 *
 * <p>A site that begins again alone usually sends just what it sent before, so a message stays good
 * when its sender's attempt is lost. The later attempt <em>confirms</em> it by sending the same
 * body. Once that attempt sends anything else, whatever it has not confirmed is withheld, since the
 * two may not fit together. If the reader had taken the body that changed, it is
 * <em>contradicted</em>, and gets nothing more.
 *
 * @param <B> names a body; equal ones have the same content
 */
public final class Letters<B> {
  /**
   * What the reader has made of them.
   *
   * @param attempt the newest of the sender's that has sent all that was taken, if anything was
   */
  public record Use(OptionalInt attempt, boolean contradicted) {}

  private record Letter<B>(int attempt, B body) {}

  private final Map<String, Letter<B>> byTopic = new HashMap<>();
  private final Set<String> taken = new HashSet<>();

  /**
   * How many of the taken letters each attempt was the last to send. A leader asks at every step.
   */
  private final TreeMap<Integer, Integer> takenByAttempt = new TreeMap<>();

  private int oldestGood;
  private boolean contradicted;

  /** Goes over to a new reader, for which attempts before {@code since} are void. */
  public void begin(int since) {
    oldestGood = Math.max(oldestGood, since);
    taken.clear();
    takenByAttempt.clear();
    contradicted = false;
  }

  /** Notes a message of the sender's attempt. It may come late, or twice. */
  public void file(int attempt, String topic, B body) {
    Letter<B> known = byTopic.get(topic);
    if (attempt < oldestGood || (known != null && known.attempt >= attempt)) {
      return;
    }
    if (known == null || !known.body.equals(body)) {
      oldestGood = attempt;
      contradicted |= taken.contains(topic);
    }
    if (known != null && taken.contains(topic)) {
      count(known.attempt, -1);
      count(attempt, 1);
    }
    byTopic.put(topic, new Letter<>(attempt, body));
  }

  private void count(int attempt, int change) {
    takenByAttempt.merge(attempt, change, Integer::sum);
    takenByAttempt.remove(attempt, 0);
  }

  /** The body on the topic, if there is a good one. The reader depends on it from now on. */
  public @Nullable B take(String topic) {
    Letter<B> letter = byTopic.get(topic);
    if (letter == null || letter.attempt < oldestGood || contradicted) {
      return null;
    }
    if (taken.add(topic)) count(letter.attempt, 1);
    return letter.body;
  }

  public Use use() {
    OptionalInt attempt =
        takenByAttempt.isEmpty() ? OptionalInt.empty() : OptionalInt.of(takenByAttempt.firstKey());
    return new Use(attempt, contradicted);
  }
}
