package org.crosscut.bank.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.crosscut.base.Unavailable;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.files.MappedFaults;
import org.crosscut.ledger.LabelTable;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.control.Clustering;
import org.jspecify.annotations.Nullable;

/**
 * A voter's label tables, mapped from its stored files. A mapping would outlive a file that is
 * deleted or replaced, so all are dropped when the store loses one, each as its last reader ends.
 */
final class LabelTables {
  interface Writer {
    void write(LabelTable table) throws IOException;
  }

  private final FileStore files;
  private final Map<String, Mapping> mappings = new HashMap<>();
  private long seenLosses;

  private final class Mapping {
    private final String name;
    private final Set<String> parts = new LinkedHashSet<>();
    private @Nullable Arena arena;
    private @Nullable LabelTable table;

    /** Its readers, and one more while it is listed. The outer monitor guards this. */
    int users = 1;

    Mapping(String name) {
      this.name = name;
    }

    /** It may wait for a peer, and then holds up only this table's readers. */
    @SuppressWarnings("MustBeClosedChecker") // Its last user closes it.
    synchronized LabelTable table() {
      if (table == null) {
        unmap();
        arena = Arena.ofShared();
        table =
            LabelTable.open(
                name,
                part -> {
                  parts.add(part);
                  return files.get(part);
                },
                arena);
      }
      return table;
    }

    synchronized void doubt() {
      parts.forEach(files::doubt);
    }

    synchronized void unmap() {
      if (arena != null) arena.close();
      arena = null;
    }
  }

  LabelTables(FileStore files) {
    this.files = files;
  }

  static String nameIn(Clustering clustering) {
    return Objects.requireNonNull(clustering.files().labels());
  }

  /**
   * What the reader makes of the table. It is called again if it meets damage that a peer's copy
   * can mend.
   *
   * @throws Unavailable if no reachable voter has the table intact
   */
  <T> T read(String name, Function<LabelTable, T> reader) {
    try {
      return readOnce(name, reader);
    } catch (Damaged first) {
      try {
        return readOnce(name, reader);
      } catch (Damaged second) {
        throw new Unavailable("this voter cannot read the label table " + name, second);
      }
    }
  }

  /** For a reader that cannot begin again, as one that has sent part of a reply. */
  void stream(String name, Writer reader) throws IOException {
    try {
      readOnce(
          name,
          table -> {
            try {
              reader.write(table);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            return table;
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Lets go of the files that the store has lost. */
  synchronized void tidy() {
    long losses = files.losses();
    if (losses != seenLosses) {
      seenLosses = losses;
      mappings.values().forEach(this::leave);
      mappings.clear();
    }
  }

  private <T> T readOnce(String name, Function<LabelTable, T> reader) {
    Mapping mapping = enter(name);
    try {
      try {
        return reader.apply(mapping.table());
      } finally {
        MappedFaults.raise();
      }
    } catch (FormatException | InternalError e) {
      mapping.doubt();
      drop(mapping);
      throw new Damaged(e);
    } finally {
      leave(mapping);
    }
  }

  private synchronized Mapping enter(String name) {
    tidy();
    Mapping mapping = mappings.computeIfAbsent(name, Mapping::new);
    mapping.users++;
    return mapping;
  }

  private synchronized void drop(Mapping mapping) {
    if (mappings.remove(mapping.name, mapping)) leave(mapping);
  }

  private synchronized void leave(Mapping mapping) {
    if (--mapping.users == 0) mapping.unmap();
  }

  private static final class Damaged extends RuntimeException {
    private static final long serialVersionUID = 1;

    Damaged(Throwable cause) {
      super(cause);
    }
  }
}
