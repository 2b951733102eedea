package org.crosscut.bank.node;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.crosscut.base.Levels;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.EnvelopeFile;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Json;
import org.crosscut.site.http.Dismissals;
import org.jspecify.annotations.Nullable;

/**
 * What a bank's analysts have decided: the accounts that it watches, and the candidates and flows
 * that they have dismissed. It is part of the state of the bank's log.
 *
 * <pre>
 * Entry = 82:u8 Envelope("desk change", 1, JSON of Change)
 *       | 82:u8 Envelope("desk change", 2, JSON of Guarded)      from {@link Levels#GUARDS}
 * File  = Envelope("desk", 1 or 2, JSON)   the changes that still stand; absent if there are none.
 *                                          In version 1 no id has two.
 * </pre>
 */
final class Desk implements Dismissals {
  static final int MOST_WATCHED = 100;

  /** Beyond this the oldest lapse. Most of those are of ids that are long gone. */
  static final int MOST_DISMISSED = 20_000;

  private static final byte ENTRY = 82;
  private static final String CHANGE = "desk change";
  private static final String FILE = "desk";
  private static final int GUARDED = 2;

  /** What the log holds. */
  sealed interface Entry {}

  /**
   * It sets a note on an account or an id or, with none, removes that.
   *
   * @param revision of the trail that is dismissed; null for an account that is watched
   */
  record Change(String name, @Nullable Integer revision, @Nullable Note note) implements Entry {
    /** It takes the place of whatever stands under its name, for any revision. */
    byte[] entry() {
      return seal(1, this);
    }

    /** It touches only its own revision, and does nothing unless just that note stands there. */
    byte[] entryReplacing(@Nullable Note seen) {
      return seal(GUARDED, new Guarded(this, seen));
    }

    private static byte[] seal(int version, Object body) {
      return Packed.join(new byte[] {ENTRY}, Envelope.seal(CHANGE, version, Json.write(body)));
    }
  }

  private record Guarded(Change change, @Nullable Note replaces) implements Entry {}

  /** A change that stands. Its note is {@link OffHeap}, since all together may take 40 MB. */
  private static final class Kept {
    final String name;
    final @Nullable Integer revision;
    private final OffHeap json;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Kept(Change change) {
      name = change.name;
      revision = change.revision;
      json = new OffHeap(Json.write(change));
    }

    @JsonValue
    Change change() {
      return Json.read(json.copy(), Change.class);
    }
  }

  private record Saved(List<Kept> changes) {}

  // All have the oldest first.
  private final SequencedMap<String, Change> watched = new LinkedHashMap<>();
  private final SequencedSet<Kept> dismissed = new LinkedHashSet<>();
  private final Map<String, List<Kept>> dismissedById = new HashMap<>();

  static boolean takes(byte[] entry) {
    return entry[0] == ENTRY;
  }

  static Entry open(byte[] entry) {
    byte[] sealed = Arrays.copyOfRange(entry, 1, entry.length);
    int version = Envelope.version(CHANGE, 1, GUARDED, sealed);
    byte[] json = Envelope.open(CHANGE, version, sealed);
    return version == GUARDED
        ? Json.readStored(json, Guarded.class)
        : Json.readStored(json, Change.class);
  }

  /**
   * A change that would overfill the watchlist does nothing.
   *
   * @return false if another note stands than the one that the entry replaces
   */
  synchronized boolean apply(Entry entry) {
    switch (entry) {
      case Guarded guarded -> {
        if (!Objects.equals(noteUnder(guarded.change), guarded.replaces)) return false;
        put(guarded.change);
      }
      case Change change -> {
        if (change.revision != null) dismissalsOf(change.name).forEach(this::forget);
        put(change);
      }
    }
    return true;
  }

  private @Nullable Note noteUnder(Change change) {
    return change.revision == null
        ? watchOn(change.name)
        : notesOn(change.name).get(change.revision);
  }

  private void put(Change change) {
    if (change.revision == null) {
      watched.remove(change.name);
      if (change.note != null && watched.size() < MOST_WATCHED) watched.put(change.name, change);
      return;
    }
    dismissalsOf(change.name).stream()
        .filter(old -> Objects.equals(old.revision, change.revision))
        .forEach(this::forget);
    if (change.note != null) dismiss(new Kept(change));
  }

  private void dismiss(Kept change) {
    dismissed.add(change);
    dismissedById.computeIfAbsent(change.name, _ -> new ArrayList<>(1)).add(change);
    if (dismissed.size() > MOST_DISMISSED) forget(dismissed.getFirst());
  }

  private List<Kept> dismissalsOf(String id) {
    return List.copyOf(dismissedById.getOrDefault(id, List.of()));
  }

  private void forget(Kept dismissal) {
    dismissed.remove(dismissal);
    List<Kept> ofId = Objects.requireNonNull(dismissedById.get(dismissal.name));
    ofId.remove(dismissal);
    if (ofId.isEmpty()) dismissedById.remove(dismissal.name);
  }

  synchronized @Nullable Note watchOn(String account) {
    Change watch = watched.get(account);
    return watch == null ? null : watch.note;
  }

  synchronized List<Change> watchlist() {
    return List.copyOf(watched.values());
  }

  synchronized List<String> watched() {
    return List.copyOf(watched.keySet());
  }

  @Override
  public synchronized Map<Integer, Note> notesOn(String id) {
    Map<Integer, Note> notes = new LinkedHashMap<>();
    dismissalsOf(id).forEach(one -> notes.put(one.revision, one.change().note));
    return notes;
  }

  synchronized void checkpoint(Path folder) throws IOException {
    List<Kept> all =
        Stream.concat(watched.values().stream().map(Kept::new), dismissed.stream()).toList();
    if (all.isEmpty()) return;
    int version = dismissed.size() > dismissedById.size() ? GUARDED : 1;
    EnvelopeFile.write(folder.resolve(FILE), FILE, version, out -> Json.write(out, new Saved(all)));
  }

  synchronized void restore(@Nullable Path folder) throws IOException {
    List<Kept> saved = List.of();
    if (folder != null && Files.exists(folder.resolve(FILE))) {
      saved =
          EnvelopeFile.read(
                  folder.resolve(FILE),
                  FILE,
                  1,
                  GUARDED,
                  (in, _) -> Json.readStored(in, Saved.class))
              .changes;
    }
    watched.clear();
    dismissed.clear();
    dismissedById.clear();
    for (Kept one : saved) {
      if (one.revision == null) put(one.change());
      else dismiss(one);
    }
  }
}
