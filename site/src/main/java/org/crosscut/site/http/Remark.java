package org.crosscut.site.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.crosscut.site.http.Dismissals.Note;
import org.jspecify.annotations.Nullable;

/**
 * One line of the {@link Notes} on a lead or an account: who decided what, when and why.
 *
 * @param note its text may be empty if the deed undoes another
 * @param lead the id that it was made under, which may since have merged into another
 * @param clustering in which it was made; absent for accounts, and dismissals before level 4
 * @param stands whether the dismissal, pin or watch is still in force
 */
public record Remark(
    Deed action,
    @JsonUnwrapped Note note,
    @Nullable String lead,
    @Nullable Long clustering,
    boolean stands) {

  /** Interleaves two lists by time. Each keeps its own order, whatever the voters' clocks said. */
  public static List<Remark> merged(List<Remark> one, List<Remark> other) {
    List<Remark> both = new ArrayList<>();
    int taken = 0;
    for (Remark next : one) {
      while (taken < other.size() && other.get(taken).note.at().isBefore(next.note.at())) {
        both.add(other.get(taken++));
      }
      both.add(next);
    }
    both.addAll(other.subList(taken, other.size()));
    return both;
  }

  /** What an analyst can decide. Its label is stored. */
  public enum Deed {
    DISMISS,
    RESTORE,
    PIN,
    UNPIN,
    WATCH,
    UNWATCH;

    public boolean undoes() {
      return this == RESTORE || this == UNPIN || this == UNWATCH;
    }

    public boolean isOnAccount() {
      return this == WATCH || this == UNWATCH;
    }

    public boolean isOnCase() {
      return this == PIN || this == UNPIN;
    }

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
