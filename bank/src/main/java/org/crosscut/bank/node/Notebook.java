package org.crosscut.bank.node;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.bank.node.Step.Subject;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Remark.Deed;
import org.jspecify.annotations.Nullable;

/**
 * The notes of a {@link Desk}, in one list for each subject, and which dismissals and watches among
 * them stand. At first it has only those that stand. Once it {@link #keepAll keeps all}, one that
 * is replaced or undone stays in its list.
 */
final class Notebook {
  /** Beyond this the oldest lapse. Most of those are of ids that are long gone. */
  static final int MOST_DISMISSED = 20_000;

  /** Of notes beside the dismissals and watches that stand. */
  static final int MOST_OTHERS = 20_000;

  static final int MOST_OTHER_BYTES = 16 << 20;

  /**
   * A note as it is at one moment.
   *
   * @param isCarried whether it was taken over from a case that is older than the list
   */
  record State(Step step, boolean stands, boolean isCarried) {}

  /**
   * A note in a checkpoint. Before level 4 it has only the first three fields.
   *
   * @param deed absent for a dismissal or a watch that stands
   */
  record Saved(
      String name,
      @Nullable Integer revision,
      Note note,
      @Nullable Deed deed,
      @Nullable Long clustering,
      @Nullable Boolean carried,
      @Nullable Likeness likeness) {}

  /** Its text is {@link OffHeap}, since all together may take over 50 MB. */
  static final class Line {
    final Deed deed;
    final Subject subject;
    final @Nullable Integer revision;
    final @Nullable Long clustering;
    final @Nullable Likeness likeness;
    final boolean isCarried;
    private final OffHeap note;
    private boolean stands;

    Line(Step step, boolean stands, boolean isCarried) {
      deed = step.deed();
      subject = step.subject();
      revision = step.revision();
      clustering = step.clustering();
      likeness = step.likeness();
      note = new OffHeap(Json.write(step.note()));
      this.stands = stands;
      this.isCarried = isCarried;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Line(Saved saved) {
      Deed deed = Objects.requireNonNullElse(saved.deed, Step.standingDeed(saved.revision));
      this(
          new Step(deed, saved.name, saved.revision, saved.clustering, saved.note, saved.likeness),
          saved.deed == null,
          saved.carried != null);
    }

    @JsonValue
    Saved saved() {
      return new Saved(
          subject.name(),
          revision,
          note(),
          stands ? null : deed,
          clustering,
          isCarried ? true : null,
          likeness);
    }

    Note note() {
      return Json.read(note.copy(), Note.class);
    }

    State state() {
      return new State(
          new Step(deed, subject.name(), revision, clustering, note(), likeness),
          stands,
          isCarried);
    }
  }

  // All have the oldest first.
  private final Map<Subject, List<Line>> lists = new HashMap<>();
  private final SequencedSet<Line> watches = new LinkedHashSet<>();
  private final SequencedSet<Line> dismissals = new LinkedHashSet<>();

  /** Empty until it keeps all. */
  private final SequencedSet<Line> all = new LinkedHashSet<>();

  private boolean keepsAll;
  private long otherBytes;

  /** The order that it begins with is the same whether or not a checkpoint was read before. */
  void keepAll() {
    if (!keepsAll) all.addAll(lines());
    keepsAll = true;
  }

  boolean keepsAll() {
    return keepsAll;
  }

  /** Adding them to an empty notebook in this order makes the same one. */
  List<Line> lines() {
    return keepsAll
        ? List.copyOf(all)
        : Stream.concat(watches.stream(), dismissals.stream()).toList();
  }

  List<Line> watches() {
    return List.copyOf(watches);
  }

  List<Line> on(Subject subject) {
    return List.copyOf(lists.getOrDefault(subject, List.of()));
  }

  List<Line> standingOn(Subject subject) {
    return lists.getOrDefault(subject, List.of()).stream().filter(line -> line.stands).toList();
  }

  void add(Line line) {
    lists.computeIfAbsent(line.subject, _ -> new ArrayList<>(1)).add(line);
    if (keepsAll) all.add(line);
    if (line.stands) standingLike(line).add(line);
    else otherBytes += line.note.length();
    if (dismissals.size() > MOST_DISMISSED) end(dismissals.getFirst());
  }

  /** The dismissal or watch stands no longer. */
  void end(Line line) {
    standingLike(line).remove(line);
    line.stands = false;
    otherBytes += line.note.length();
    if (!keepsAll) forget(line);
  }

  /**
   * Keeps to the limits. The oldest notes go first, but those on a subject that is still dismissed,
   * pinned or watched go last.
   */
  void trim(Supplier<Set<String>> pinnedIds) {
    if (!isOverfull()) return;
    Set<Subject> open = new LinkedHashSet<>();
    pinnedIds.get().forEach(id -> open.add(new Subject(false, id)));
    Stream.concat(watches.stream(), dismissals.stream()).forEach(line -> open.add(line.subject));
    for (boolean sparesOpen : List.of(true, false)) {
      for (Line line : lines()) {
        if (!isOverfull()) return;
        if (!line.stands && !(sparesOpen && open.contains(line.subject))) forget(line);
      }
    }
  }

  private boolean isOverfull() {
    return all.size() - watches.size() - dismissals.size() > MOST_OTHERS
        || otherBytes > MOST_OTHER_BYTES;
  }

  private SequencedSet<Line> standingLike(Line line) {
    return line.subject.isAccount() ? watches : dismissals;
  }

  private void forget(Line line) {
    all.remove(line);
    otherBytes -= line.note.length();
    List<Line> list = Objects.requireNonNull(lists.get(line.subject));
    list.remove(line);
    if (list.isEmpty()) lists.remove(line.subject);
  }
}
