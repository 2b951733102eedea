package org.crosscut.protocol.control;

import java.util.Map;
import java.util.TreeMap;

/**
 * How many bytes a site's leaders may have sent in a round, as they logged before they did. No
 * decision waits for it, so it leaves a state's version as it is.
 *
 * @param byProcess under each one's {@link Tally#process}
 */
public record Reserved(long round, Map<Long, Long> byProcess) {
  static final Reserved NONE = new Reserved(0, Map.of());

  Reserved with(long ofRound, long process, long bytes) {
    Map<Long, Long> more = new TreeMap<>(in(ofRound));
    more.merge(process, bytes, Math::max);
    return new Reserved(ofRound, more);
  }

  long by(long ofRound, long process) {
    return in(ofRound).getOrDefault(process, 0L);
  }

  long byAll(long ofRound) {
    return in(ofRound).values().stream().mapToLong(Long::longValue).sum();
  }

  private Map<Long, Long> in(long ofRound) {
    return ofRound == round ? byProcess : Map.of();
  }
}
