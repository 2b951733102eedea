package org.crosscut.ledger.store;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NameTable}'s files, oldest first, and their merges. A search pays for each file, so
 * neighbours of like size are joined. Large merges have a thread of their own, since they take a
 * minute, in which small files would pile up.
 *
 * <p>A file counts as no smaller than any newer one. So none is stranded between larger ones, in
 * whatever order merges end, and once none is due the number of files is logarithmic.
 */
final class NameFiles implements AutoCloseable {
  private static final int LEAST_INPUTS = 4;
  private static final int MOST_INPUTS = 12;

  /** No input has more than this share of a merge, so a record is rewritten only a few times. */
  private static final double LARGEST_SHARE = 0.35;

  /** In full memtables: 335 million records at the usual size, which need 8 GB to merge. */
  private static final long LARGEST_FILE = 1280;

  private static final long LARGEST_SMALL_MERGE = 40;

  /** Beyond this the writer merges for itself. Twice what merges leave if they get any CPU. */
  private static final int MOST_UNFINISHED_FILES = 48;

  /** The inputs are neighbours. */
  private record Merge(List<NameFile> inputs, long most, BitSet forgotten, boolean hasOldest) {
    /** Of equals the widest is best, and then the oldest, which leaves no small file behind it. */
    boolean isWorseThan(long otherMost, int otherInputs) {
      long excess = most * otherInputs - otherMost * inputs.size();
      return excess > 0 || (excess == 0 && inputs.size() < otherInputs);
    }
  }

  private final Scratch scratch;
  private final long unit;
  private final Supplier<BitSet> forgotten;
  private final List<Tidier> tidiers =
      List.of(
          new Tidier("name-merge-small", () -> tidy(false)),
          new Tidier("name-merge-large", () -> tidy(true)));
  private final AtomicLong wakes = new AtomicLong();
  private volatile boolean closed;

  // Guarded by this.
  private final List<NameFile> files = new ArrayList<>();
  private final Set<NameFile> merging = new HashSet<>();

  /**
   * @param unit the records of a full memtable
   * @param forgotten the bins, in a set that does not change afterwards
   */
  NameFiles(Scratch scratch, long unit, Supplier<BitSet> forgotten) {
    this.scratch = scratch;
    this.unit = unit;
    this.forgotten = forgotten;
  }

  synchronized void add(NameFile newest) {
    files.add(newest);
  }

  /** Bounds the heap. By then the others' files are few and large. */
  synchronized void dropFiltersBut(@Nullable NameFilter kept) {
    for (NameFile file : files) {
      if (file.filter != kept) file.filter = null;
    }
  }

  /** The files, oldest first. The same thread must release each. */
  synchronized List<NameFile> hold() {
    files.forEach(NameFile::hold);
    return List.copyOf(files);
  }

  void wake() {
    tidiers.forEach(Tidier::wake);
    wakes.incrementAndGet();
  }

  boolean isTidy() {
    // One may wake the other, and rest, between the two looks.
    long before = wakes.get();
    return tidiers.stream().allMatch(Tidier::isIdle) && wakes.get() == before;
  }

  /** Merges in the calling thread while far too many files wait, as on a host with no idle core. */
  void catchUp() throws IOException {
    while (isFarBehind()) {
      if (!mergeOnce(false) && !mergeOnce(true)) return;
    }
  }

  private synchronized boolean isFarBehind() {
    long finished = LARGEST_FILE * unit / LEAST_INPUTS;
    return files.stream().filter(file -> file.records() < finished).count() > MOST_UNFINISHED_FILES;
  }

  /** Deletes nothing, since the files may be a last copy. */
  @Override
  public void close() {
    closed = true;
    tidiers.forEach(Tidier::close);
    List<NameFile> open;
    synchronized (this) {
      open = List.copyOf(files);
      files.clear();
    }
    open.forEach(file -> Tidier.attempt("close names", file::close));
  }

  private void tidy(boolean large) throws IOException {
    while (mergeOnce(large)) wake();
  }

  private boolean mergeOnce(boolean large) throws IOException {
    Merge merge = closed ? null : claim(large);
    if (merge == null) return false;
    try {
      replace(merge.inputs, merge.most == 0 ? List.of() : List.of(write(merge)));
      return true;
    } finally {
      synchronized (this) {
        merge.inputs.forEach(merging::remove);
      }
    }
  }

  /** The merge that removes a file, or half of one, for the least writing. */
  private synchronized @Nullable Merge claim(boolean large) {
    BitSet gone = forgotten.get();
    long[] weights = new long[files.size() + 1];
    weights[files.size()] = unit;
    for (int at = files.size() - 1; at >= 0; at--) {
      weights[at] = Math.max(weights[at + 1], files.get(at).layout().needed(gone, at == 0));
    }
    Merge best = null;
    for (int from = 0; from < files.size(); from++) {
      long most = 0;
      long weight = 0;

      long bytes = 0;
      for (int to = from; to < Math.min(files.size(), from + MOST_INPUTS); to++) {
        NameFile file = files.get(to);
        if (merging.contains(file)) break;
        long needed = file.layout().needed(gone, from == 0);
        most += needed;
        weight += weights[to];
        bytes += (long) ((double) file.bytes() * needed / Math.max(1, file.records()));
        int count = to + 1 - from;
        boolean pays =
            count == 1
                ? 2 * needed <= file.records()
                : count >= LEAST_INPUTS && weights[from] <= LARGEST_SHARE * weight;
        if (pays
            && most <= LARGEST_FILE * unit
            && large == most > LARGEST_SMALL_MERGE * unit
            && (best == null || best.isWorseThan(most, count))
            && (most == 0 || scratch.hasRoomFor(bytes))) {
          best = new Merge(List.copyOf(files.subList(from, to + 1)), most, gone, from == 0);
        }
      }
    }
    if (best != null) merging.addAll(best.inputs);
    return best;
  }

  private NameFile write(Merge merge) throws IOException {
    Int2LongOpenHashMap sizes = new Int2LongOpenHashMap();
    for (NameFile input : merge.inputs) {
      for (NameLayout.Bin bin : input.layout().bins()) {
        if (bin.records() > 0) sizes.addTo(bin.number(), bin.records());
      }
    }
    return scratch.checked(() -> {
      NameMerge sorted =
          new NameMerge(merge.inputs, merge.forgotten, merge.hasOldest, () -> closed);
      NameFile merged = NameFile.write(scratch, sorted, merge.most, sizes);
      NameFilter first = merge.inputs.getFirst().filter;
      if (merge.inputs.stream().allMatch(input -> input.filter == first)) merged.filter = first;
      return merged;
    });
  }

  private void replace(List<NameFile> old, List<NameFile> fresh) throws IOException {
    synchronized (this) {
      files.addAll(files.indexOf(old.getFirst()), fresh);
      files.removeAll(old);
    }
    for (NameFile file : old) file.delete();
  }
}
