package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosscut.bank.node.Notebook.Line;
import org.crosscut.bank.node.Notebook.State;
import org.crosscut.bank.node.Step.Subject;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.EnvelopeFile;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Dismissals;
import org.crosscut.site.http.Notes;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.Remark.Deed;
import org.jspecify.annotations.Nullable;

/**
 * What a bank's analysts have decided on accounts and on leads of any kind, with their notes. It is
 * part of the state of the bank's log, as are the {@link Pins}, which have the cases' evidence.
 *
 * <pre>
 * Entry = 82:u8 Envelope("desk change", 1, JSON of Change)        only read
 *       | 82:u8 Envelope("desk change", 2, JSON of Guarded)       at {@link Levels#GUARDS}
 *       | 82:u8 Envelope("desk change", 3, JSON of Added:bytes pins:bytes)
 *                                          from {@link Levels#FOURTH}; pins is an entry of Pins, or empty
 * File  = Envelope("desk", 1 or 2, JSON)   the changes that still stand; absent if there are none.
 *                                          In version 1 no id has two.
 *       | Envelope("desk", 3, JSON)        all notes, once an entry of version 3 has been applied
 * </pre>
 */
final class Desk implements Dismissals {
  static final int MOST_WATCHED = 100;

  private static final byte ENTRY = 82;
  private static final String CHANGE = "desk change";
  private static final String FILE = "desk";
  private static final int GUARDED = 2;
  private static final int LISTED = 3;

  /** What the log holds. */
  sealed interface Entry {}

  /**
   * It sets a note on an account or an id or, with none, removes that. As an entry of its own, it
   * takes the place of whatever stands under its name, for any revision.
   *
   * @param revision of the trail that is dismissed; null for an account that is watched
   */
  record Change(String name, @Nullable Integer revision, @Nullable Note note) implements Entry {
    /** It touches only its own revision, and does nothing unless just that note stands there. */
    byte[] entryReplacing(@Nullable Note seen) {
      return seal(GUARDED, Json.write(new Guarded(this, seen)));
    }

    private Subject subject() {
      return new Subject(revision == null, name);
    }

    private Line line(Note standing) {
      Step step = new Step(Step.standingDeed(revision), name, revision, null, standing);
      return new Line(step, true, false);
    }
  }

  private record Guarded(Change change, @Nullable Note replaces) implements Entry {}

  /** It does nothing unless the subject's list still ends with the note {@code after}. */
  private record Added(Step step, @Nullable Note after, List<Step> carried) {}

  private record Decision(Added added, Pins.@Nullable Entry pin) implements Entry {}

  /**
   * A subject's notes at one moment.
   *
   * @param last the one that was stored last
   * @param carried those of its cases that were pinned before level 4, and that the list lacks
   */
  record Sheet(List<Remark> remarks, @Nullable Note last, List<Step> carried) {
    /** The entry that adds a step to just these, and changes the pins with it or not at all. */
    byte[] adding(Step step, byte[] pinsEntry) {
      byte[] json = Json.write(new Added(step, last, carried));
      return seal(LISTED, new ByteWriter().writeBytes(json).writeBytes(pinsEntry).toArray());
    }
  }

  private record Saved(List<Line> changes, @Nullable Boolean keepsAll) {}

  private final Pins pins;
  private Notebook notebook = new Notebook();

  Desk(Pins pins) {
    this.pins = pins;
  }

  private static byte[] seal(int version, byte[] body) {
    return Packed.join(new byte[] {ENTRY}, Envelope.seal(CHANGE, version, body));
  }

  static boolean takes(byte[] entry) {
    return entry[0] == ENTRY;
  }

  static Entry open(byte[] entry) {
    byte[] sealed = Arrays.copyOfRange(entry, 1, entry.length);
    int version = Envelope.version(CHANGE, 1, LISTED, sealed);
    byte[] body = Envelope.open(CHANGE, version, sealed);
    if (version == GUARDED) return Json.readStored(body, Guarded.class);
    if (version != LISTED) return Json.readStored(body, Change.class);
    ByteReader in = new ByteReader(body);
    Added added = Json.readStored(in.readBytes(), Added.class);
    byte[] pin = in.readBytes();
    return new Decision(added, pin.length == 0 ? null : Pins.open(pin));
  }

  /**
   * A change that would overfill the watchlist does nothing.
   *
   * @return false if the entry was made for other notes than there are now, or finds no room
   */
  synchronized boolean apply(Entry entry) {
    switch (entry) {
      case Decision decision -> {
        if (!add(decision.added, decision.pin)) return false;
      }
      case Guarded(Change change, Note replaces) -> {
        if (!Objects.equals(standing(change.subject(), change.revision), replaces)) return false;
        put(change);
      }
      case Change change -> {
        notebook.standingOn(change.subject()).forEach(notebook::end);
        put(change);
      }
    }
    notebook.trim(pins::ids);
    return true;
  }

  private void put(Change change) {
    standingLines(change.subject(), change.revision).forEach(notebook::end);
    if (change.note != null && (change.revision != null || hasRoomFor(change.name))) {
      notebook.add(change.line(change.note));
    }
  }

  private boolean add(Added added, Pins.@Nullable Entry pin) {
    Step step = added.step;
    if (!Objects.equals(lastOn(step.subject()), added.after)
        || (step.deed() == Deed.WATCH && !hasRoomFor(step.name()))
        || (pin != null && !pins.apply(pin))
        || (step.deed() == Deed.PIN && !pins.has(step.caseName()))) {
      return false;
    }
    notebook.keepAll();
    added.carried.forEach(old -> notebook.add(new Line(old, false, true)));
    boolean isOnCase = step.deed().isOnCase();
    if (!isOnCase) standingLines(step.subject(), step.revision()).forEach(notebook::end);
    notebook.add(new Line(step, !isOnCase && !step.deed().undoes(), false));
    return true;
  }

  private @Nullable Note lastOn(Subject subject) {
    List<Line> lines = notebook.on(subject);
    return lines.isEmpty() ? null : lines.getLast().note();
  }

  private List<Line> standingLines(Subject subject, @Nullable Integer revision) {
    return notebook.standingOn(subject).stream()
        .filter(line -> Objects.equals(line.revision, revision))
        .toList();
  }

  /** The watch on an account, or the dismissal of a lead with those members. */
  synchronized @Nullable Note standing(Subject subject, @Nullable Integer revision) {
    return standingLines(subject, revision).stream().findAny().map(Line::note).orElse(null);
  }

  synchronized boolean hasRoomFor(String account) {
    return notebook.watches().size() < MOST_WATCHED || watched().contains(account);
  }

  Notes notesOnAccount(String account) {
    return new Notes(account, sheet(new Subject(true, account)).remarks);
  }

  @Nullable Note watchOn(String account) {
    return standing(new Subject(true, account), null);
  }

  synchronized List<Step> watchlist() {
    return notebook.watches().stream().map(line -> line.state().step()).toList();
  }

  synchronized List<String> watched() {
    return notebook.watches().stream().map(line -> line.subject.name()).toList();
  }

  /** Of the groups that have notes, by id, the oldest first. */
  synchronized Map<String, Likeness> likenesses() {
    Map<String, Likeness> all = new LinkedHashMap<>();
    for (Line line : notebook.lines()) {
      if (line.likeness != null) all.put(line.subject.name(), line.likeness);
    }
    return all;
  }

  @Override
  public synchronized Map<Integer, Note> dismissalsOf(String id) {
    Map<Integer, Note> notes = new LinkedHashMap<>();
    notebook.standingOn(new Subject(false, id)).forEach(one -> notes.put(one.revision, one.note()));
    return notes;
  }

  @Override
  public List<Remark> remarksOn(String id) {
    return sheet(new Subject(false, id)).remarks;
  }

  Sheet sheet(Subject subject) {
    List<State> lines;
    List<String> cases;
    synchronized (this) {
      lines = notebook.on(subject).stream().map(Line::state).toList();
      cases = subject.isAccount() ? List.of() : pins.namesOf(subject.name());
    }
    // From the newest back, a case's pins stand until an unpinning is met.
    Set<String> stillPinned = new HashSet<>(cases);
    Set<String> listed = new HashSet<>();
    List<Remark> remarks = new ArrayList<>();
    List<Remark> older = new ArrayList<>();
    for (State line : lines.reversed()) {
      Step step = line.step();
      if (step.deed() == Deed.UNPIN) stillPinned.remove(step.caseName());
      boolean isPinned = step.deed() == Deed.PIN && stillPinned.contains(step.caseName());
      if (isPinned) listed.add(step.caseName());
      (line.isCarried() ? older : remarks).addFirst(step.shown(line.stands() || isPinned));
    }
    List<Step> carried =
        cases.reversed().stream()
            .filter(name -> !listed.contains(name))
            .flatMap(name -> pins.cover(name).stream())
            .map(one -> Step.onCase(Deed.PIN, one.id(), one.clustering(), one.pinned()))
            .toList();
    carried.forEach(pin -> older.add(pin.shown(true)));
    return new Sheet(
        Remark.merged(remarks, older),
        lines.isEmpty() ? null : lines.getLast().step().note(),
        carried);
  }

  synchronized void checkpoint(Path folder) throws IOException {
    List<Line> lines = notebook.lines();
    if (lines.isEmpty()) return;
    boolean hasTwins = lines.stream().map(line -> line.subject).distinct().count() < lines.size();
    int version = notebook.keepsAll() ? LISTED : hasTwins ? GUARDED : 1;
    Saved saved = new Saved(lines, version == LISTED ? true : null);
    EnvelopeFile.write(folder.resolve(FILE), FILE, version, out -> Json.write(out, saved));
  }

  synchronized void restore(@Nullable Path folder) throws IOException {
    Notebook read = new Notebook();
    if (folder != null && Files.exists(folder.resolve(FILE))) {
      Saved saved =
          EnvelopeFile.read(
              folder.resolve(FILE), FILE, 1, LISTED, (in, _) -> Json.readStored(in, Saved.class));
      if (saved.keepsAll != null) read.keepAll();
      saved.changes.forEach(read::add);
    }
    notebook = read;
  }
}
