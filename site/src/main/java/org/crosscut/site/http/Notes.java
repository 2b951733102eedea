package org.crosscut.site.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Dismissals.Note;
import org.jspecify.annotations.Nullable;

/**
 * The notes on a lead, an account or a case, the oldest first. A reply that shows them has their
 * {@code ETag}, and a decision that overrules another must send that as {@code If-Match}.
 */
public record Notes(String subject, List<Remark> remarks) {
  /** For a caller that has been shown no notes: it holds if there are none. */
  private static final String NO_NOTES = "\"none\"";

  private static final int TAG_CHARS = 32;

  /** Each costs a hash of the list. */
  private static final int MOST_PASSED = 16;

  /** A refusal whose reply shows the notes. They are no part of its message, which is audited. */
  public static final class Unseen extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int status;
    final transient List<Remark> notes;

    private Unseen(int status, String detail, List<Remark> notes) {
      super(detail, null, false, false);
      this.status = status;
      this.notes = notes;
    }
  }

  /** As release 0.6 hashed it, so that its voters take a tag of the same notes. */
  private record Tagged(String subject, List<Note> notes) {}

  public String tag() {
    Tagged tagged = new Tagged(subject, remarks.stream().map(Remark::note).toList());
    return '"' + Sha256.hexOf(Json.write(tagged)).substring(0, TAG_CHARS) + '"';
  }

  /** For a field of a reply. */
  public @Nullable List<Remark> ifAny() {
    return remarks.isEmpty() ? null : remarks;
  }

  /** For a reply that shows them. */
  public void show(Context request) {
    request.header("ETag", tag());
  }

  /** Whether the request says that its caller has seen just these. */
  public boolean areSeenBy(Context request) {
    return areNamedBy(request)
        || matches(request, remarks.isEmpty() ? List.of("*", NO_NOTES) : List.of("*"));
  }

  /** The same, by their own tag. A proxy that compresses a reply makes that weak. */
  public boolean areNamedBy(Context request) {
    return matches(request, List.of(tag(), "W/" + tag()));
  }

  /**
   * The earlier notes that the request names, if all since are its own token's and may be passed.
   * Otherwise these. A caller whose token may be shared, such as the console, rules that out.
   */
  public Notes asSeenBy(Context request, Predicate<Remark> mayPass) {
    if (String.valueOf(request.header("Prefer")).contains("handling=strict")) return this;
    String caller = Call.of(request).caller().name();
    for (int at = remarks.size() - 1; at >= Math.max(0, remarks.size() - MOST_PASSED); at--) {
      if (!remarks.get(at).note().by().equals(caller) || !mayPass.test(remarks.get(at))) break;
      Notes earlier = new Notes(subject, remarks.subList(0, at));
      if (earlier.areNamedBy(request)) return earlier;
    }
    return this;
  }

  private static boolean matches(Context request, List<String> accepted) {
    String tags = request.header("If-Match");
    return tags != null
        && Stream.of(tags.split(",")).map(String::strip).anyMatch(accepted::contains);
  }

  /** Refuses a removal, unless its caller has seen these. */
  public void requireSeen(Context request) {
    if (request.header("If-Match") == null) {
      throw refusal(
          request,
          428,
          "this would undo a decision; read its notes, and send the ETag of that reply as If-Match");
    }
    requireUnchanged(request);
  }

  /** The same for a decision that somebody has made already. */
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
    return new Unseen(status, detail, remarks);
  }
}
