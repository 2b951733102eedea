package org.crosscut.bank.node;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.base.Room;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.EnvelopeFile;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.Sha256;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * A bank's {@linkplain PinnedCase pinned cases}, which are part of the state of its log. None ever
 * lapses: a pin that does not fit does nothing. Nor does a second pin replace the first. From level
 * 4 on, each entry comes inside one of the {@link Desk}, which keeps the notes.
 *
 * <pre>
 * Entry = 83:u8 Envelope("pin", 1, Pin)
 *       | 83:u8 Envelope("pin", 2, name:string SHA-256:string)    unpins just that JSON
 * File  = Envelope("pins", 1, Pin*)        absent if there are none
 * Pin   = name:string JSON:bytes           no bytes unpin it
 * </pre>
 */
final class Pins {
  static final int MOST_CASES = 2000;

  /** Voters hold them {@link OffHeap}, and write them into each checkpoint. */
  static final int MOST_BYTES = 16 << 20;

  static final int MOST_BYTES_A_CASE = 2 << 20;

  private static final byte ENTRY = 83;
  private static final String PIN = "pin";
  private static final String FILE = "pins";
  private static final int GUARDED = 2;

  /** Of a case's name, with its length and that of its JSON. */
  private static final int MOST_HEAD_BYTES = 256;

  private static final long TREE_BYTES_A_BYTE = 12;

  /** With no JSON it unpins: the case with that digest or, if it names none, any of that name. */
  static final class Entry {
    private final String name;
    private final byte[] json;
    private final @Nullable String digest;

    private Entry(ByteReader in, int version) {
      name = in.readString();
      json = version == GUARDED ? new byte[0] : in.readBytes();
      digest = version == GUARDED ? in.readString() : null;
    }
  }

  /** The oldest first. */
  private final SequencedMap<String, OffHeap> cases = new LinkedHashMap<>();

  private long bytes;

  static boolean takes(byte[] entry) {
    return entry[0] == ENTRY;
  }

  static byte[] pinning(String name, byte[] json) {
    byte[] pin = new ByteWriter().writeString(name).writeBytes(json).toArray();
    return Packed.join(new byte[] {ENTRY}, Envelope.seal(PIN, 1, pin));
  }

  static byte[] unpinning(String name, String digest) {
    byte[] pin = new ByteWriter().writeString(name).writeString(digest).toArray();
    return Packed.join(new byte[] {ENTRY}, Envelope.seal(PIN, GUARDED, pin));
  }

  static Entry open(byte[] entry) {
    byte[] sealed = Arrays.copyOfRange(entry, 1, entry.length);
    int version = Envelope.version(PIN, 1, GUARDED, sealed);
    return new Entry(Envelope.read(PIN, version, sealed), version);
  }

  /** Empty if there is no such case. */
  String digest(String name) {
    return json(name).map(OffHeap::copy).map(Sha256::hexOf).orElse("");
  }

  /** False if the entry unpins another case than the one that now has the name. */
  synchronized boolean apply(Entry pin) {
    String name = pin.name;
    byte[] json = pin.json;
    if (pin.digest != null && !pin.digest.equals(digest(name))) return false;
    if (json.length == 0) {
      OffHeap gone = cases.remove(name);
      if (gone != null) bytes -= gone.length();
    } else if (!has(name) && hasRoomFor(json.length)) {
      cases.put(name, new OffHeap(json));
      bytes += json.length;
    }
    return true;
  }

  /** The newest first. */
  synchronized List<String> names() {
    return new ArrayList<>(cases.sequencedKeySet().reversed());
  }

  /** Those of one lead, the newest first. */
  List<String> namesOf(String id) {
    return names().stream().filter(name -> name.startsWith(id + "@")).toList();
  }

  /** Of the leads that have a case. */
  Set<String> ids() {
    return names().stream().map(name -> name.split("@", 2)[0]).collect(Collectors.toSet());
  }

  synchronized boolean has(String name) {
    return cases.containsKey(name);
  }

  synchronized boolean hasRoomFor(int caseBytes) {
    return cases.size() < MOST_CASES && bytes + caseBytes <= MOST_BYTES;
  }

  Optional<PinnedCase> get(String name) {
    return json(name)
        .map(OffHeap::copy)
        .map(json ->
            Room.make(
                TREE_BYTES_A_BYTE * json.length, () -> Json.readStored(json, PinnedCase.class)));
  }

  /** The same with no evidence, which is nearly all of a large case. */
  Optional<PinnedCase> cover(String name) {
    return json(name).map(json -> PinnedCase.coverOf(json.copy()));
  }

  private synchronized Optional<OffHeap> json(String name) {
    return Optional.ofNullable(cases.get(name));
  }

  synchronized void checkpoint(Path folder) throws IOException {
    if (cases.isEmpty()) return;
    EnvelopeFile.write(
        folder.resolve(FILE),
        FILE,
        1,
        out -> {
          for (var one : cases.entrySet()) {
            out.write(
                new ByteWriter()
                    .writeString(one.getKey())
                    .writeVarInt(one.getValue().length())
                    .toArray());
            out.write(one.getValue().copy());
          }
        });
  }

  synchronized void restore(@Nullable Path folder) throws IOException {
    Pins saved = new Pins();
    if (folder != null && Files.exists(folder.resolve(FILE))) {
      saved = EnvelopeFile.read(folder.resolve(FILE), FILE, 1, 1, Pins::read);
    }
    cases.clear();
    cases.putAll(saved.cases);
    bytes = saved.bytes;
  }

  private static Pins read(InputStream in, long length) throws IOException {
    Pins saved = new Pins();
    for (long left = length; left > 0; ) {
      ByteReader head = EnvelopeFile.peek(in, MOST_HEAD_BYTES);
      head.readString();
      byte[] pin = in.readNBytes(head.readVarInt() + head.position());
      saved.apply(new Entry(new ByteReader(pin), 1));
      left -= pin.length;
    }
    return saved;
  }
}
