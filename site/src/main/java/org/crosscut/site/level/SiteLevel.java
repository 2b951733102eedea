package org.crosscut.site.level;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.crosscut.base.Levels;
import org.crosscut.base.Release;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.net.raft.Machine;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * The level at which a site stores and speaks, as part of the state of its log. It never falls.
 * This machine passes all else on to the site's own.
 *
 * <pre>
 * Entry = 127:u8 Envelope("level change", 1, JSON of Change)
 * level = Envelope("level", 1, JSON of Change)                  in a checkpoint
 * </pre>
 */
public final class SiteLevel implements Machine {
  private static final byte ENTRY = 127;
  private static final String CHANGE = "level change";
  private static final String FILE = "level";
  private static final Change NONE = new Change(0, false);

  /**
   * @param held an operator's word. Without one this is a rise, which a hold makes void.
   */
  private record Change(int level, @Nullable Boolean held) {
    byte[] entry() {
      return Packed.join(new byte[] {ENTRY}, Envelope.seal(CHANGE, 1, Json.write(this)));
    }
  }

  private final Machine machine;
  private final Levels offered;
  private volatile Change state = NONE;

  public SiteLevel(Machine machine, Levels offered) {
    this.machine = machine;
    this.offered = offered;
  }

  /** Whether this node may write what came in with that level. Cheap, from any thread. */
  public boolean allows(int level) {
    return current() >= level;
  }

  /** Until the log says, it is the oldest on offer. */
  public int current() {
    int logged = logged();
    return logged == 0 ? offered.oldest() : logged;
  }

  public boolean isHeld() {
    return Boolean.TRUE.equals(state.held);
  }

  /** The entry that keeps the level from rising, or lets it. */
  public byte[] holding(boolean held) {
    return new Change(current(), held).entry();
  }

  /** A backup may be from a level that this build no longer writes, at which it could not serve. */
  byte[] holdingRestored() {
    return new Change(Math.max(current(), offered.oldest()), true).entry();
  }

  static byte[] raising(int level) {
    return new Change(level, null).entry();
  }

  int logged() {
    return state.level;
  }

  /** Why this build cannot work at the site's level, if it cannot. */
  public Optional<String> trouble() {
    int level = current();
    if (offered.has(level)) return Optional.empty();
    String advice = isHeld() ? ". Go back, or run 'crosscut level --release'" : "";
    return Optional.of(
        "the site is at level %s, and Crosscut %s writes only %s%s"
            .formatted(level, Release.VERSION, offered, advice));
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    if (entry[0] != ENTRY) return machine.apply(index, entry);
    Change change = decode(entry);
    if (change.held != null || !isHeld()) {
      state = known(new Change(Math.max(logged(), change.level), Boolean.TRUE.equals(change.held)));
    }
    return new byte[0];
  }

  @Override
  public void checkFormat(byte[] entry) {
    if (entry[0] == ENTRY) {
      var _ = known(decode(entry));
    } else {
      machine.checkFormat(entry);
    }
  }

  @Override
  public Closeable prepareCheckpoint(Path emptyFolder) throws IOException {
    return machine.prepareCheckpoint(emptyFolder);
  }

  @Override
  public void checkpoint(Path emptyFolder) throws IOException {
    machine.checkpoint(emptyFolder);
    Files.write(emptyFolder.resolve(FILE), Envelope.seal(FILE, 1, Json.write(state)));
  }

  @Override
  public void restore(@Nullable Path folder) throws IOException {
    Path file = folder == null ? null : folder.resolve(FILE);
    state =
        file == null || Files.notExists(file)
            ? NONE
            : UnsupportedFormat.at(file, () -> known(Json.readStored(file, FILE, 1, Change.class)));
    machine.restore(folder);
  }

  @Override
  public void verify(Path file) throws IOException {
    if (file.endsWith(FILE)) {
      Envelope.check(FILE, Files.readAllBytes(file));
    } else {
      machine.verify(file);
    }
  }

  @Override
  public boolean checksAsItReads(Path file) {
    return machine.checksAsItReads(file);
  }

  @Override
  public String premise() {
    return machine.premise();
  }

  @Override
  public Map<String, String> traits() {
    return machine.traits();
  }

  @Override
  public Optional<String> unreadable() {
    return trouble().or(machine::unreadable);
  }

  @Override
  public boolean busy() {
    return trouble().isPresent() || machine.busy();
  }

  private static Change decode(byte[] entry) {
    byte[] json = Envelope.open(CHANGE, 1, Arrays.copyOfRange(entry, 1, entry.length));
    return Json.readStored(json, Change.class);
  }

  private Change known(Change change) {
    if (change.level <= offered.newest()) return change;
    throw UnsupportedFormat.newer(
        "the site has risen to level %s, and Crosscut %s takes only %s"
            .formatted(change.level, Release.VERSION, offered));
  }
}
