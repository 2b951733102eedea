package org.crosscut.ledger.rows;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * One id's images, where a version may be the row's own: an update's old image then has a lower one
 * than its new. A commit's version is on both, so a higher one never finds an old image unanswered.
 *
 * @param <N> what names a row beside its id
 * @param <T> an old image
 */
public final class RowVersions<N, T> {
  private final class Images {
    final Map<N, T> old = new HashMap<>(2);
    final Set<N> updated = new HashSet<>(2);
    final Set<N> taken = new HashSet<>(2);

    int unanswered() {
      return old.size() - updated.size();
    }
  }

  private final NavigableMap<Long, Images> byVersion = new TreeMap<>();
  private int unansweredBefore;

  public void addOld(N name, long version, T image) {
    if (version == Facts.NO_VERSION) return;
    at(version).old.put(name, image);
    // If it comes again, so may the update that brings its row back.
    at(version).taken.remove(name);
  }

  public void addNew(N name, long version) {
    if (version != Facts.NO_VERSION) at(version).updated.add(name);
  }

  private Images at(long version) {
    return byVersion.computeIfAbsent(version, _ -> new Images());
  }

  public void keepHighest(int versions) {
    while (byVersion.size() > versions) {
      unansweredBefore += byVersion.pollFirstEntry().getValue().unanswered();
    }
  }

  /** The old images whose rows have other names at a higher version. Each is returned once. */
  public List<T> takeRenamed() {
    int unanswered =
        unansweredBefore + byVersion.values().stream().mapToInt(Images::unanswered).sum();
    Set<N> later = new HashSet<>();
    List<T> renamed = new ArrayList<>();
    for (Images images : byVersion.reversed().values()) {
      if (unanswered > 0 && !later.isEmpty()) {
        images.old.forEach((name, image) -> {
          if (!later.contains(name) && images.taken.add(name)) renamed.add(image);
        });
      }
      later.addAll(images.updated);
      unanswered -= images.unanswered();
    }
    return renamed;
  }
}
