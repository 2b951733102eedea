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
    final Map<N, Object> updated = new HashMap<>(2);

    /** The names whose old image may be the last of their row. */
    final Set<N> ending = new HashSet<>(2);

    /** The names whose new image has followed their old one. */
    final Set<N> answered = new HashSet<>(2);

    /** Those of them that have had an old image since: a second update's, or one sent again. */
    final Set<N> reopened = new HashSet<>(2);

    final Map<N, Turns> turns = new HashMap<>(2);

    int unanswered() {
      return old.size() - updated.size();
    }

    /** The same, if each image that came in its turn is another update's and no repeat. */
    int unansweredInTurn() {
      return unanswered() + turns.values().stream().mapToInt(Turns::hidden).sum();
    }

    void add(N name, boolean isOld) {
      turns.merge(name, new Turns(isOld, 1, true), (before, _) -> before.then(isOld));
    }
  }

  /** One name's images at one version, and whether old and new ones have always alternated. */
  private record Turns(boolean lastIsOld, int images, boolean alternate) {
    Turns then(boolean isOld) {
      return new Turns(isOld, images + 1, alternate && isOld != lastIsOld);
    }

    /** Beside updates that kept their version, 1 for one more old image or -1 for a new one. */
    int hidden() {
      if (!alternate || images == 1 || images % 2 == 0) return 0;
      return lastIsOld ? 1 : -1;
    }
  }

  private final NavigableMap<Long, Images> byVersion = new TreeMap<>();
  private int unansweredBefore;
  private int inTurnBefore;

  /** An update may keep its version. Its new image then follows the old one, or differs from it. */
  public void addOld(N name, long version, Object content, T image) {
    if (version == Facts.NO_VERSION) return;
    Images images = at(version);
    images.old.put(name, image);
    images.add(name, true);
    if (images.answered.contains(name)) images.reopened.add(name);
    if (images.updated.getOrDefault(name, content).equals(content)) images.ending.add(name);
  }

  public void addNew(N name, long version, Object content) {
    if (version == Facts.NO_VERSION) return;
    Images images = at(version);
    images.updated.put(name, content);
    images.add(name, false);
    images.ending.remove(name);
    images.reopened.remove(name);
    if (images.old.containsKey(name)) images.answered.add(name);
  }

  private Images at(long version) {
    return byVersion.computeIfAbsent(version, _ -> new Images());
  }

  public void keepHighest(int versions) {
    while (byVersion.size() > versions) {
      Images lowest = byVersion.pollFirstEntry().getValue();
      unansweredBefore += lowest.unanswered();
      inTurnBefore += lowest.unansweredInTurn();
    }
  }

  /** The old images whose rows have other names at a higher version. Each is returned once. */
  public List<T> takeRenamed() {
    int unanswered =
        unansweredBefore + byVersion.values().stream().mapToInt(Images::unanswered).sum();
    int inTurn =
        inTurnBefore + byVersion.values().stream().mapToInt(Images::unansweredInTurn).sum();
    int unansweredLater = 0;
    int inTurnLater = 0;
    Set<N> later = new HashSet<>();
    List<T> renamed = new ArrayList<>();
    for (Images images : byVersion.reversed().values()) {
      // One image that is only sent again also seems to be in its turn, but nothing answers it.
      boolean isOpen = (unanswered > 0 && !later.isEmpty()) || (inTurn > 0 && inTurnLater < 0);
      boolean hasSpareUpdate = unansweredLater < 0;
      images.old.forEach((name, image) -> {
        boolean mayBeGone = isOpen || (hasSpareUpdate && images.reopened.contains(name));
        if (mayBeGone && !later.contains(name) && images.ending.remove(name)) renamed.add(image);
      });
      later.addAll(images.updated.keySet());
      unanswered -= images.unanswered();
      unansweredLater += images.unanswered();
      inTurn -= images.unansweredInTurn();
      inTurnLater += images.unansweredInTurn();
    }
    return renamed;
  }
}
