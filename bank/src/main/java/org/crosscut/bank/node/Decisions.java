package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.crosscut.base.Levels;
import org.crosscut.base.Unavailable;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Notes;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.Remark.Deed;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Judges and logs every decision of an analyst, by one rule: none passes a note that its caller has
 * not seen. An entry names the notes that it was judged by, and the log leaves it out if there are
 * others by then. The call is then judged again.
 */
record Decisions(Voter<?, ?, ?> voter, Desk desk) {
  private static final int MOST_NOTE_CHARS = 500;

  /**
   * What a step meets.
   *
   * @param notes those that its caller must have seen
   * @param standing the dismissal, pin or watch that it would repeat or undo
   * @param pinsEntry what it does to the {@link Pins}; empty if it is not about a case
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Scene(Notes notes, @Nullable Note standing, byte[] pinsEntry) {
    Scene(Notes notes, @Nullable Note standing) {
      this(notes, standing, new byte[0]);
    }
  }

  /** Looks at what stands now, and may refuse. */
  interface Look {
    Scene now();
  }

  /** What applying an entry answers. */
  static byte[] reply(boolean applied) {
    return new byte[applied ? 0 : 1];
  }

  /** The request's note, signed. A deed that undoes another needs no text, nor any body. */
  static Note note(Context request, Deed deed) {
    JsonNode note = Json.MAPPER.missingNode();
    try {
      note = Json.MAPPER.readTree(request.bodyAsBytes()).path("note");
    } catch (JacksonException _) {
      if (!deed.undoes()) throw new ApiError(400, "the body is not JSON");
    }
    String text = note.isString() && !note.asString().isBlank() ? note.asString() : "";
    if ((text.isEmpty() && !deed.undoes()) || text.codePoints().count() > MOST_NOTE_CHARS) {
      throw new ApiError(
          400, "give note, the reason in up to %d characters".formatted(MOST_NOTE_CHARS));
    }
    return new Note(text, Call.of(request).caller().name(), Instant.now());
  }

  /** Returns once this voter has applied the step. */
  void make(Context request, Step step, Look look) {
    voter.log().awaitCurrent();
    while (true) {
      // The entry names these, so they must be no newer than what it is judged by.
      Desk.Sheet sheet = desk.sheet(step.subject());
      Scene scene = look.now();
      boolean adds = voter.level().allows(Levels.FOURTH);
      if (isDone(step, scene.standing, sheet.remarks(), adds)) return;
      admit(request, step, scene, adds);
      if (log(adds ? sheet.adding(step, scene.pinsEntry) : replacing(step, scene))) return;
    }
  }

  /** A call that is sent again succeeds, and changes nothing. */
  private static boolean isDone(
      Step step, @Nullable Note standing, List<Remark> remarks, boolean adds) {
    if (step.deed().undoes()) {
      // A colleague may have been quicker, but a reason that was typed is still kept.
      boolean hasNews =
          adds
              && !remarks.isEmpty()
              && !step.note().note().isEmpty()
              && remarks.stream()
                  .noneMatch(old -> old.action() == step.deed() && step.note().repeats(old.note()));
      return standing == null && !hasNews;
    }
    return standing != null
        && (step.note().repeats(standing)
            || (step.deed() == Deed.PIN
                && remarks.stream()
                    .filter(old -> old.action() == Deed.PIN && old.stands())
                    .filter(old -> Objects.equals(old.clustering(), step.clustering()))
                    .anyMatch(old -> step.note().repeats(old.note()))));
  }

  private static void admit(Context request, Step step, Scene scene, boolean adds) {
    Notes notes = scene.notes.asSeenBy(request, own -> mayPass(step, own));
    if (scene.standing == null) {
      notes.requireUnchanged(request);
    } else if (step.deed().undoes()) {
      notes.requireSeen(request);
    } else if (step.deed() != Deed.PIN) {
      notes.requireSeenToReplace(request, scene.standing);
    } else if (!adds || !notes.areSeenBy(request)) {
      throw pinnedAlready(request, step, notes, scene.standing);
    }
  }

  /** Whether a note is on another matter. A dismissal would hide a lead that was just pinned. */
  private static boolean mayPass(Step step, Remark note) {
    return step.deed().isOnCase()
        ? !note.action().isOnCase()
            || !step.caseName().equals(note.lead() + "@" + note.clustering())
        : step.deed() == Deed.RESTORE && note.action().isOnCase();
  }

  static Notes.Unseen pinnedAlready(Context request, Step pin, Notes notes, Note first) {
    return notes.refusal(
        request,
        409,
        "%s has already pinned %s, with another note".formatted(first.by(), pin.caseName()));
  }

  /** The entry of level 3, where a subject has room for one note and undoing deletes that. */
  private static byte[] replacing(Step step, Scene scene) {
    if (step.deed().isOnCase()) return scene.pinsEntry;
    return new Desk.Change(step.name(), step.revision(), step.deed().undoes() ? null : step.note())
        .entryReplacing(scene.standing);
  }

  private boolean log(byte[] entry) {
    byte[] reply;
    try {
      reply = voter.log().appendControl(entry).join();
    } catch (CompletionException e) {
      throw new Unavailable("the bank could not log this; it may yet take effect", e);
    }
    voter.log().awaitCurrent();
    return reply.length == 0;
  }
}
