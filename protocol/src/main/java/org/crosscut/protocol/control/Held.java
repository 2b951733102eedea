package org.crosscut.protocol.control;

import java.util.Comparator;
import org.crosscut.protocol.Manifest;

/**
 * The newest clustering that a site has.
 *
 * @param round 0 for none
 * @param finished whether its times and bytes have been appended
 */
public record Held(long round, boolean finished) implements Comparable<Held> {
  static final Held NONE = new Held(0, false);

  private static final Comparator<Held> ORDER =
      Comparator.comparingLong(Held::round).thenComparing(Held::finished);

  static Held by(SiteState state) {
    return state.latest().map(latest -> of(latest.manifest())).orElse(NONE);
  }

  static Held of(Manifest manifest) {
    return new Held(manifest.id(), manifest.finishedAt() != null);
  }

  @Override
  public int compareTo(Held other) {
    return ORDER.compare(this, other);
  }
}
