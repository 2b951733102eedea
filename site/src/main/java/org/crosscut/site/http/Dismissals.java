package org.crosscut.site.http;

import io.javalin.http.Context;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.protocol.outcome.Flow;
import org.crosscut.protocol.outcome.Trail;
import org.jspecify.annotations.Nullable;

/** The leads that this site's analysts have taken off its lists, and all notes on leads. */
public interface Dismissals {
  /** The hub's. */
  Dismissals NONE =
      new Dismissals() {
        @Override
        public Map<Integer, Note> dismissalsOf(String id) {
          return Map.of();
        }

        @Override
        public List<Remark> remarksOn(String id) {
          return List.of();
        }
      };

  /** What an analyst wrote, with the name of the token. */
  record Note(String note, String by, Instant at) {
    /** Whether the other is this one, sent again. */
    public boolean repeats(@Nullable Note other) {
      return other != null && note.equals(other.note) && by.equals(other.by);
    }
  }

  /** A lead of any kind, as one clustering has it. */
  record Lead(String id, int revision, List<String> absorbed) {
    public static Lead ring(Trail trail) {
      return of(trail, Trail.Id::toString);
    }

    public static Lead flow(Trail trail) {
      return of(trail, Flow::id);
    }

    /** All that its notes may be under. */
    public Stream<String> ids() {
      return Stream.concat(Stream.of(id), absorbed.stream());
    }

    private static Lead of(Trail trail, Function<Trail.Id, String> spelling) {
      return new Lead(
          spelling.apply(trail.ownId()),
          trail.revision(),
          trail.absorbed().stream().map(spelling).toList());
    }
  }

  /** Those of a lead that stand, by the revision of its members, the oldest first. */
  Map<Integer, Note> dismissalsOf(String id);

  /** All notes that were made under this id, the oldest first. */
  List<Remark> remarksOn(String id);

  /** The same, with those of the leads that have merged into it. */
  default List<Remark> remarksOn(String id, List<String> absorbed) {
    return absorbed.stream().map(this::remarksOn).reduce(remarksOn(id), Remark::merged);
  }

  /** Null unless it was dismissed with the members that the trail has now. */
  default @Nullable Note noteOn(String id, Trail trail) {
    return dismissalsOf(id).get(trail.revision());
  }

  /**
   * What has been decided on one lead.
   *
   * @param others the dismissals that were made when it had other members
   */
  record Standing(@Nullable Note dismissed, @Nullable List<Note> others, Notes all) {}

  default Standing standing(Lead lead) {
    Map<Integer, Note> notes;
    Notes all;
    // The tag must be that of just these dismissals.
    do {
      notes = new LinkedHashMap<>(dismissalsOf(lead.id));
      all = new Notes(lead.id + "/" + lead.revision, remarksOn(lead.id, lead.absorbed));
    } while (!notes.equals(dismissalsOf(lead.id)));
    Note own = notes.remove(lead.revision);
    return new Standing(own, notes.isEmpty() ? null : List.copyOf(notes.values()), all);
  }

  /** By its note, whether the request's parameter {@code dismissed} asks for a row. */
  static Predicate<@Nullable Note> wanted(Context request) {
    String choice =
        Parameters.choice(request, "dismissed", List.of("hide", "show", "only")).orElse("hide");
    return note -> !choice.equals(note == null ? "only" : "hide");
  }
}
