package org.crosscut.protocol.control;

import java.util.Map;
import java.util.TreeMap;

/**
 * How many bytes a site's leaders may have sent in a round, as they logged before they did. No
 * decision waits for it, so it leaves a state's version as it is.
 *
 * @param byProcess under each one's {@link Tally#process}
 * @param vertices how many the round was sure to have by then, whose bound allowed those bytes
 */
public record Reserved(long round, Map<Long, Long> byProcess, long vertices) {
  static final Reserved NONE = new Reserved(0, Map.of(), 0);

  Reserved with(long ofRound, long process, long bytes, long sure) {
    Map<Long, Long> more = new TreeMap<>(in(ofRound));
    more.merge(process, bytes, Math::max);
    return new Reserved(ofRound, more, Math.max(sure, verticesOf(ofRound)));
  }

  long verticesOf(long ofRound) {
    return ofRound == round ? vertices : 0;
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
