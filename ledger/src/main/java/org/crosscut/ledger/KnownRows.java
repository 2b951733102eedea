package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.LongLog;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.RowTable;
import org.crosscut.ledger.store.Scratch;

/**
 * What a ledger keeps of single rows, so that a file's can be known again: the {@link LoadedRows},
 * the {@link Marks} of loads, and the {@link PostedRows}. One thread at a time calls it. Its part
 * of a checkpoint:
 *
 * <pre>
 * KnownRows = LongLog RowTable PostedRows
 * </pre>
 *
 * <p>Before version 3 of the manifest there is none. Version 3 has a second {@link PairStore}
 * instead, which is dropped. Version 4 ends before {@code RowTable}, and 5 before {@code
 * PostedRows}.
 */
final class KnownRows implements AutoCloseable {
  private final Scratch scratch;
  private final Provenance provenance;
  private final LongLog loaded;
  private final RowTable marked;
  private final PostedRows posted;

  KnownRows(Scratch scratch, int rowsAFile, Provenance provenance) {
    this.scratch = scratch;
    this.provenance = provenance;
    loaded = new LongLog(scratch, rowsAFile);
    marked = new RowTable(scratch, rowsAFile);
    posted = new PostedRows(scratch, rowsAFile);
  }

  void addLoaded(Load.Part part, OwnedRows rows, long position) {
    LoadedRows.add(loaded, position, part.id(), rows);
  }

  void addMarked(Load.Part part, Marks marks, int rows, long position) {
    provenance.mark(part, marks);
    marked.add(marks.withoutKeys(rows), marks.width(), position);
    marked.add(marks.keys(rows), 0, position);
  }

  void addPosted(Marks marks, int rows, long position) {
    posted.add(marks, rows, position);
  }

  List<Feed> feeds() {
    return posted.feeds();
  }

  /**
   * A search among the rows with marks that are saved by now, for any thread to run. Among posted
   * rows, {@code after} is the complement of a position.
   */
  Supplier<Twins> twins(LongSet digests, long after) {
    if (after < 0) {
      Supplier<Twins> search = posted.twins(digests, ~after);
      return () -> {
        Twins page = search.get();
        return page.next() == 0 ? page : page.withNext(~page.next());
      };
    }
    RowTable.Reading reading = marked.reading(digests, after);
    NavigableMap<Long, String> loads = provenance.markedByPosition();
    long afterLoads = posted.feeds().isEmpty() ? 0 : ~0L;
    return () -> {
      Twins page = Twins.find(reading, loads);
      return page.next() == 0 ? page.withNext(afterLoads) : page;
    };
  }

  /** For {@link LoadedRows#find}. */
  Consumer<LongConsumer> loadedUntil(long position) {
    return loaded.reading(position);
  }

  /** Forgets the rows and loads that a window has erased, unless a later load relies on them. */
  void forgetBefore(long position) {
    loaded.forgetBefore(position);
    posted.forgetBefore(provenance.horizon(position));
    marked.forgetUpTo(provenance.forgetBefore(position));
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    loaded.checkpoint(folder, manifest);
    marked.checkpoint(folder, manifest);
    posted.checkpoint(folder, manifest);
  }

  void restore(Path folder, ByteReader manifest, int version) throws IOException {
    if (version == 3) {
      try (PairStore dropped = new PairStore(scratch, 1)) {
        dropped.restore(folder, manifest);
      }
    } else if (version > 3) {
      loaded.restore(folder, manifest);
    }
    if (version > 4) {
      marked.restore(folder, manifest);
    }
    if (version > 5) {
      posted.restore(folder, manifest);
    }
  }

  @Override
  public void close() {
    loaded.forgetBefore(Long.MAX_VALUE);
    marked.forgetUpTo(Long.MAX_VALUE);
    posted.forgetBefore(Long.MAX_VALUE);
  }
}
