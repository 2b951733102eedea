package org.crosscut.site.http;

import io.javalin.http.Context;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosscut.protocol.outcome.Trail;
import org.jspecify.annotations.Nullable;

/** The candidates and flows that this site's analysts have taken off its lists. */
public interface Dismissals {
  /** The hub's. */
  Dismissals NONE = _ -> Map.of();

  /** What an analyst wrote, with the name of the token. */
  record Note(String note, String by, Instant at) {
    /** Whether the other is this one, sent again. */
    public boolean repeats(@Nullable Note other) {
      return other != null && note.equals(other.note) && by.equals(other.by);
    }
  }

  /** The dismissals of a lead, by the revision of its members, the oldest first. */
  Map<Integer, Note> notesOn(String id);

  /** Null unless it was dismissed with the members that the trail has now. */
  default @Nullable Note noteOn(String id, Trail trail) {
    return notesOn(id).get(trail.revision());
  }

  /**
   * All dismissals of one lead, as they stood at one moment.
   *
   * @param others those that were made when it had other members
   */
  record Standing(@Nullable Note dismissed, @Nullable List<Note> others, Notes all) {}

  default Standing standing(String id, Trail trail) {
    Map<Integer, Note> notes = new LinkedHashMap<>(notesOn(id));
    Notes all = new Notes(id + "/" + trail.revision(), List.copyOf(notes.values()));
    Note own = notes.remove(trail.revision());
    return new Standing(own, notes.isEmpty() ? null : List.copyOf(notes.values()), all);
  }

  /** By its note, whether the request's parameter {@code dismissed} asks for a row. */
  static Predicate<@Nullable Note> wanted(Context request) {
    String choice =
        Parameters.choice(request, "dismissed", List.of("hide", "show", "only")).orElse("hide");
    return note -> !choice.equals(note == null ? "only" : "hide");
  }
}
