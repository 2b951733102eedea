package org.crosscut.ledger.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.jspecify.annotations.Nullable;

/**
 * Some of a dictionary's numbers, in the heap while they change and otherwise in a {@link
 * BlockFile} of one block, version 1:
 *
 * <pre>
 * Numbers = 0:u8 gap:varint* | 1:u8 bits:u8*       the lowest number first
 * </pre>
 */
public final class NumberSet {
  static final String EXTENSION = "numbers";
  private static final String FORMAT = "crosscut.numbers";
  private static final int VERSION = 1;

  /** Gaps are shorter well before this, but slower to write. */
  private static final int LEAST_MEAN_GAP = 128;

  private final Scratch scratch;

  /** All of the set, if it has changed since it was saved. */
  private @Nullable BitSet changed;

  private @Nullable Path file;

  /** Whether it has changed since the last checkpoint, and so is likely to again. */
  private boolean isBusy;

  /** It keeps {@code numbers}. */
  public NumberSet(Scratch scratch, BitSet numbers) {
    this.scratch = scratch;
    changed = numbers;
  }

  /** From a checkpoint, of which it reads only the file's footer. */
  public NumberSet(Scratch scratch, Path folder, ByteReader manifest) throws IOException {
    this.scratch = scratch;
    Path adopted = scratch.adopt(folder, manifest.readString());
    try (Arena arena = Arena.ofConfined()) {
      BlockFile.open(FORMAT, VERSION, adopted, arena);
    }
    file = adopted;
  }

  /** The set itself, for the caller to change until the next checkpoint. */
  public BitSet change() {
    BitSet numbers = read();
    changed = numbers;
    isBusy = true;
    return numbers;
  }

  /** Not to be changed. */
  public BitSet read() {
    return changed != null ? changed : read(scratch, requireNonNull(file));
  }

  /** The file that has all of it, if one does. */
  @Nullable Path wholeFile() {
    return changed == null ? file : null;
  }

  static BitSet read(Scratch scratch, Path file) {
    try (Arena arena = Arena.ofConfined()) {
      return decode(
          new ByteReader(
              scratch.read(() -> BlockFile.open(FORMAT, VERSION, file, arena).block(0))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It then holds no heap, unless it is busy. */
  public void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    Prepared prepared = isBusy ? scratch.preparedIn(folder) : null;
    isBusy = false;
    if (prepared != null) {
      long[] words = read().toLongArray();
      Path name = scratch.newFile(EXTENSION).getFileName();
      prepared.writeLater(() -> write(BitSet.valueOf(words), folder.resolve(name)));
      manifest.writeString(name.toString());
      delete();
      file = null;
      return;
    }
    if (changed != null) {
      Path written = write(changed, scratch.newFile(EXTENSION));
      delete();
      file = written;
      changed = null;
    }
    manifest.writeString(scratch.share(requireNonNull(file), folder));
  }

  public void delete() {
    Path old = file;
    if (old != null) Tidier.attempt("delete a set of accounts", () -> Files.deleteIfExists(old));
  }

  private static Path write(BitSet numbers, Path into) throws IOException {
    return MappedFile.write(
        into, out -> BlockFile.write(FORMAT, VERSION, 1, _ -> encode(numbers), out));
  }

  private static byte[] encode(BitSet numbers) {
    if (numbers.cardinality() >= numbers.length() / LEAST_MEAN_GAP) {
      return Packed.join(new byte[] {1}, numbers.toByteArray());
    }
    ByteWriter out = new ByteWriter().writeByte(0);
    for (int last = 0, next = numbers.nextSetBit(0);
        next >= 0;
        next = numbers.nextSetBit(next + 1)) {
      out.writeVarInt(next - last);
      last = next;
    }
    return out.toArray();
  }

  private static BitSet decode(ByteReader in) {
    if (in.readBoolean()) return BitSet.valueOf(in.readRaw(in.remaining()));
    BitSet numbers = new BitSet();
    for (int number = 0; in.remaining() > 0; ) {
      number += in.readVarInt();
      numbers.set(number);
    }
    return numbers;
  }
}
