package org.crosscut.upgrade;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosscut.base.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys. Those of 0.1 and 0.2 are in generations by date, and in the heap. Later
 * ones go by proven age, and of those in files only the ones that were {@linkplain #fetch fetched}
 * can be found.
 *
 * <pre>
 * Keys   = count:varint (startMillis:zigzag pages:Files){count} forgottenUpTo:varint digests:Files
 *                                               a manifest of version 1 has only the generations
 * record = key:u8{12} bodyDigest:u64 savedAt:varint owned:varint mirrored:varint u8      in a page
 * bucket = (high:u32 low:u64 position:varint value:bytes)*
 * value  = bodyDigest:u64 owned:varint mirrored:varint [savedAt:varint]
 * </pre>
 */
final class OldKeys {
  private static final long KEPT_MILLIS = Duration.ofDays(7).plusHours(1).toMillis();
  private static final int GENERATIONS = 9;

  /**
   * A key and its reply.
   *
   * @param position at which its week began
   */
  record Key(
      String digest, long position, long bodyDigest, long savedAt, int owned, int mirrored) {}

  private record Generation(long startMillis, Map<String, Key> keys) {}

  private final OldAges ages;
  private final OldWindow window;
  private final List<Generation> generations = new ArrayList<>();
  private final Map<String, Key> fetched = new HashMap<>();
  private final Map<String, Key> added = new HashMap<>();
  private List<Path> files = List.of();
  private long forgottenUpTo;
  private long lastDated;

  OldKeys(OldAges ages, OldWindow window) {
    this.ages = ages;
    this.window = window;
  }

  void read(Path folder, ByteReader manifest, int version) throws IOException {
    for (int left = manifest.readVarInt(); left > 0; left--) {
      generations.add(new Generation(manifest.readSignedVarLong(), new HashMap<>()));
      for (Path page : OldFiles.named(folder, manifest)) {
        OldFiles.page(page).forEach(record -> addDated(readDated(new ByteReader(record))));
      }
    }
    if (version > 1) {
      forgottenUpTo = manifest.readVarLong();
      files = OldFiles.named(folder, manifest);
    }
  }

  private static Key readDated(ByteReader in) {
    String digest = OldEntry.readKey(in);
    long bodyDigest = in.readLong();
    long savedAt = in.readVarLong();
    return new Key(digest, savedAt, bodyDigest, savedAt, in.readVarInt(), in.readVarInt());
  }

  private static Key readKey(ByteReader in) {
    String digest =
        HexFormat.of().toHexDigits(in.readInt()) + HexFormat.of().toHexDigits(in.readLong());
    long position = in.readVarLong();
    ByteReader value = new ByteReader(in.readBytes());
    long bodyDigest = value.readLong();
    int owned = value.readVarInt();
    int mirrored = value.readVarInt();
    long savedAt = value.remaining() > 0 ? value.readVarLong() : position;
    return new Key(digest, position, bodyDigest, savedAt, owned, mirrored);
  }

  void fetch(Set<String> digests) throws IOException {
    forEachInFiles(key -> {
      if (digests.contains(key.digest)) fetched.put(key.digest, key);
    });
  }

  /** After their week, the dated keys still answered the batches of a load. */
  @Nullable Key find(String digest, boolean ofLoad) {
    Key key = added.getOrDefault(digest, fetched.get(digest));
    if (key != null && key.position > forgottenUpTo) return key;
    for (Generation generation : generations) {
      Key dated = generation.keys.get(digest);
      if (dated != null) {
        boolean needed = ofLoad && dated.savedAt >= window.erasedBefore();
        return needed || !datedAreOld() ? dated : null;
      }
    }
    return null;
  }

  void add(Key key, OldEntry.Stamp stamp) {
    if (!stamp.isDateOnly()) {
      added.put(key.digest, key);
      return;
    }
    if (generations.isEmpty()
        || stamp.dateMillis() >= generations.getLast().startMillis + OldWindow.DAY_MILLIS) {
      generations.add(new Generation(stamp.dateMillis(), new HashMap<>()));
    }
    if (generations.size() > GENERATIONS) generations.removeFirst();
    addDated(key);
  }

  private void addDated(Key key) {
    generations.getLast().keys.putIfAbsent(key.digest, key);
    lastDated = key.savedAt;
  }

  void forgetOld() {
    forgottenUpTo = Math.max(forgottenUpTo, ages.olderThan(KEPT_MILLIS));
    if (datedAreOld() && lastDated < window.erasedBefore()) generations.clear();
  }

  private boolean datedAreOld() {
    return ages.totalMillis() > KEPT_MILLIS;
  }

  /** Those that are within their week. */
  void forEach(Consumer<Key> action) throws IOException {
    if (!datedAreOld()) generations.forEach(generation -> generation.keys.values().forEach(action));
    forEachInFiles(action);
    added.values().stream().filter(key -> key.position > forgottenUpTo).forEach(action);
  }

  private void forEachInFiles(Consumer<Key> action) throws IOException {
    for (Path file : files) {
      OldFiles.digests(
          file,
          bucket -> {
            while (bucket.remaining() > 0) {
              Key key = readKey(bucket);
              if (key.position > forgottenUpTo) action.accept(key);
            }
          });
    }
  }
}
