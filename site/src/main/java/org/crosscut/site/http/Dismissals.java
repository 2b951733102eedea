package org.crosscut.site.http;

import io.javalin.http.Context;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.crosscut.protocol.outcome.Trail;
import org.jspecify.annotations.Nullable;

/** The candidates and flows that this site's analysts have taken off its lists. */
public interface Dismissals {
  /** The hub's. */
  Dismissals NONE = (_, _) -> null;

  /** What an analyst wrote, with the name of the token. */
  record Note(String note, String by, Instant at) {}

  /** Null unless it was dismissed with the members that the trail has now. */
  @Nullable Note noteOn(String id, Trail trail);

  /** By its note, whether the request's parameter {@code dismissed} asks for a row. */
  static Predicate<@Nullable Note> wanted(Context request) {
    String choice =
        Parameters.choice(request, "dismissed", List.of("hide", "show", "only")).orElse("hide");
    return note -> !choice.equals(note == null ? "only" : "hide");
  }
}
