package org.crosscut.bank.flows;

import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A link that a {@link Tracing} follows, or one that has led here. */
final class Lead {
  /**
   * @param bank the one that gets the answer, which is this one for its own watches
   * @param watcher 0 for that bank itself, else its number for one whose questions it passes on
   */
  record Asker(int bank, int watcher) {}

  private final @Nullable Dealing link;
  final Asker asker;

  /** How many links may continue it. */
  int allowance;

  /** Whether its two banks have yet to settle that. */
  boolean isOpen = true;

  // Of one that has led here: what continues it, and how many of those are shown.
  List<Dealing> sequels = List.of();
  int granted;
  boolean isOverQuota;
  Set<Gap> passedOver = Set.of();

  Lead(@Nullable Dealing link, int allowance, Asker asker) {
    this.link = link;
    this.allowance = allowance;
    this.asker = asker;
  }

  /** A peer may ask about a link that this bank lacks. */
  boolean isKnown() {
    return link != null;
  }

  Dealing link() {
    return Objects.requireNonNull(link);
  }

  /** New leads for the granted sequels, with no allowance yet. */
  List<Lead> onward() {
    return sequels.stream().limit(granted).map(next -> new Lead(next, 0, asker)).toList();
  }

  Set<Gap> gaps() {
    Set<Gap> gaps = EnumSet.noneOf(Gap.class);
    if (granted < sequels.size()) gaps.add(isOverQuota ? Gap.QUOTA : Gap.ALLOWANCE);
    gaps.addAll(passedOver);
    return gaps;
  }
}
