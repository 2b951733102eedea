package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Dismissals.Note;

/**
 * The notes that stand on a lead, an account or a case. A reply that shows them has their {@code
 * ETag}, and a call that would erase one must send that as {@code If-Match}.
 */
public record Notes(String subject, List<Note> notes) {
  private static final int TAG_CHARS = 32;

  /** A refusal whose reply shows the notes. They are no part of its message, which is audited. */
  public static final class Unseen extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int status;
    final transient List<Note> notes;

    private Unseen(int status, String detail, List<Note> notes) {
      super(detail, null, false, false);
      this.status = status;
      this.notes = notes;
    }
  }

  public String tag() {
    return '"' + Sha256.hexOf(Json.write(this)).substring(0, TAG_CHARS) + '"';
  }

  /** For a reply that shows them. */
  public void show(Context request) {
    request.header("ETag", tag());
  }

  /** Whether the request says that its caller has seen just these. */
  public boolean areSeenBy(Context request) {
    String tags = request.header("If-Match");
    // A proxy that compresses a reply makes its tag weak.
    List<String> matching = List.of("*", tag(), "W/" + tag());
    return tags != null
        && Stream.of(tags.split(",")).map(String::strip).anyMatch(matching::contains);
  }

  /** Refuses a removal, unless its caller has seen these. */
  public void requireSeen(Context request) {
    if (request.header("If-Match") == null) {
      throw refusal(
          request,
          428,
          "this would delete a note; read it, and send the ETag of that reply as If-Match");
    }
    requireUnchanged(request);
  }

  /** The same for a new note that would take an old one's place. */
  public void requireSeenToReplace(Context request, Note old) {
    if (request.header("If-Match") == null) {
      throw refusal(request, 409, old.by() + " has already done this, with another note");
    }
    requireUnchanged(request);
  }

  /** Refuses a request whose condition, if it has one, does not hold. */
  public void requireUnchanged(Context request) {
    if (request.header("If-Match") != null && !areSeenBy(request)) {
      throw refusal(request, 412, "it has changed since you read it");
    }
  }

  public Unseen refusal(Context request, int status, String detail) {
    show(request);
    return new Unseen(status, detail, notes);
  }
}
