package org.crosscut.site.node;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The newest bulletin that a voter has had from any leader but a deposed one. */
final class LastBulletin {
  private @Nullable Bulletin bulletin;
  private long heardMillis;

  synchronized void hear(Bulletin heard) {
    if (bulletin == null || heard.term() >= bulletin.term()) {
      bulletin = heard;
      heardMillis = Node.monotonicMillis();
    }
  }

  /** Empty if it is older than this. */
  synchronized Optional<Bulletin> within(long mostAgeMillis) {
    return Optional.ofNullable(bulletin)
        .filter(_ -> Node.monotonicMillis() - heardMillis <= mostAgeMillis);
  }
}
