package org.crosscut.bank.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.http.Dismissals;
import org.jspecify.annotations.Nullable;

/**
 * What a bank's analysts have decided: the accounts that it watches, and the candidates and flows
 * that they have dismissed. It is part of the state of the bank's log.
 *
 * <pre>
 * Entry = 82:u8 Envelope("desk change", 1, JSON)
 * File  = Envelope("desk", 1, JSON)        the changes that still stand; absent if there are none
 * </pre>
 */
final class Desk implements Dismissals {
  static final int MOST_WATCHED = 100;

  /** Beyond this the oldest lapse. Most of those are of ids that are long gone. */
  static final int MOST_DISMISSED = 20_000;

  private static final byte ENTRY = 82;
  private static final String CHANGE = "desk change";
  private static final String FILE = "desk";

  /**
   * It sets a note on an account or an id or, with none, removes that.
   *
   * @param revision of the trail that is dismissed; null for an account that is watched
   */
  record Change(String name, @Nullable Integer revision, @Nullable Note note) {
    byte[] entry() {
      return Packed.join(new byte[] {ENTRY}, Envelope.seal(CHANGE, 1, Json.write(this)));
    }

    static Change of(byte[] entry) {
      return Json.readStored(
          Envelope.open(CHANGE, 1, Arrays.copyOfRange(entry, 1, entry.length)), Change.class);
    }
  }

  private record Saved(List<Change> changes) {}

  // Both have the oldest first.
  private final SequencedMap<String, Change> watched = new LinkedHashMap<>();
  private final SequencedMap<String, Change> dismissed = new LinkedHashMap<>();

  static boolean takes(byte[] entry) {
    return entry[0] == ENTRY;
  }

  /** A change that would overfill the watchlist does nothing. */
  synchronized void apply(Change change) {
    SequencedMap<String, Change> list = change.revision == null ? watched : dismissed;
    list.remove(change.name);
    if (change.note != null) list.put(change.name, change);
    if (watched.size() > MOST_WATCHED) watched.pollLastEntry();
    if (dismissed.size() > MOST_DISMISSED) dismissed.pollFirstEntry();
  }

  synchronized List<Change> watchlist() {
    return List.copyOf(watched.values());
  }

  synchronized List<String> watched() {
    return List.copyOf(watched.keySet());
  }

  @Override
  public synchronized @Nullable Note noteOn(String id, Trail trail) {
    Change last = dismissed.get(id);
    return last != null && Objects.equals(last.revision, trail.revision()) ? last.note : null;
  }

  synchronized void checkpoint(Path folder) throws IOException {
    List<Change> all =
        Stream.concat(watched.values().stream(), dismissed.values().stream()).toList();
    if (!all.isEmpty())
      Files.write(folder.resolve(FILE), Envelope.seal(FILE, 1, Json.write(new Saved(all))));
  }

  synchronized void restore(@Nullable Path folder) throws IOException {
    List<Change> saved =
        folder != null && Files.exists(folder.resolve(FILE))
            ? Json.readStored(folder.resolve(FILE), FILE, 1, Saved.class).changes
            : List.of();
    watched.clear();
    dismissed.clear();
    saved.forEach(this::apply);
  }
}
