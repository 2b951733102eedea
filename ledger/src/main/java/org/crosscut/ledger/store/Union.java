package org.crosscut.ledger.store;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Joins {@link NumberSet}s. A month of them is 400 MB at a large bank, so a background thread reads
 * ahead. The result does not depend on how far it has got.
 */
public final class Union implements AutoCloseable {
  private record Part(List<Path> files, BitSet numbers) {
    static final Part NONE = new Part(List.of(), new BitSet());
  }

  private final Scratch scratch;
  private final Tidier reader = new Tidier("ledger-ids-union", this::readAhead);
  private volatile List<Path> expected = List.of();
  private volatile Part ready = Part.NONE;

  public Union(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Says that these will be among the next to be joined, most likely unchanged. */
  public void expect(List<NumberSet> sets) {
    expected = files(sets);
    reader.wake();
  }

  /** A new set of the numbers that any of them has. */
  public BitSet of(List<NumberSet> sets) {
    Part part = ready;
    if (!files(sets).containsAll(part.files)) part = Part.NONE;
    expected = List.of();
    ready = Part.NONE;
    BitSet all = (BitSet) part.numbers.clone();
    for (NumberSet set : sets) {
      Path file = set.wholeFile();
      if (file == null || !part.files.contains(file)) all.or(set.read());
    }
    return all;
  }

  public boolean isIdle() {
    return reader.isIdle();
  }

  @Override
  public void close() {
    expected = List.of();
    reader.close();
  }

  private void readAhead() {
    Part part = new Part(expected, new BitSet());
    for (Path file : part.files) {
      if (!part.files.equals(expected)) return;
      try {
        part.numbers.or(NumberSet.read(scratch, file));
      } catch (UncheckedIOException replacedMeanwhile) {
        return;
      }
    }
    ready = part;
  }

  private static List<Path> files(List<NumberSet> sets) {
    return sets.stream().map(NumberSet::wholeFile).filter(Objects::nonNull).toList();
  }
}
