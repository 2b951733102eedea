package org.crosscut.bank.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.crosscut.base.Aborted;
import org.crosscut.base.Depot;
import org.crosscut.base.files.Disk;
import org.crosscut.base.files.Spill;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses where a round's gateway keeps its lists, and erases those on disk when it is over. */
final class Depots {
  private static final Logger LOG = LoggerFactory.getLogger(Depots.class);

  /** A round's lists take about 45 bytes an account, and may have an eighth of the heap. */
  private static final long HEAP_BYTES_AN_ACCOUNT = 8 * 45;

  private final Path folder;
  private final long heapBytes;
  private final long floorBytes;
  private final TreeMap<Long, Spill> spills = new TreeMap<>();
  private long over;

  /** Erases what an earlier process left in the folder. The floor is as for a {@link Spill}. */
  Depots(Path folder, long heapBytes, long floorBytes) throws IOException {
    Disk.deleteTree(folder);
    this.folder = folder;
    this.heapBytes = heapBytes;
    this.floorBytes = floorBytes;
  }

  /** The same for every attempt at a round. */
  synchronized Depot of(long round, int accounts) {
    if (accounts * HEAP_BYTES_AN_ACCOUNT <= heapBytes) {
      return Depot.HEAP;
    }
    if (round <= over) {
      throw new Aborted("round " + round + " is over");
    }
    Spill spill = spills.get(round);
    if (spill == null) {
      try {
        spill = new Spill(folder.resolve(Long.toString(round)), floorBytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      spills.put(round, spill);
    }
    return spill;
  }

  /** Erases the files of this round and all earlier ones. */
  void end(long round) {
    List<Spill> ended;
    synchronized (this) {
      over = round;
      ended = List.copyOf(spills.headMap(round, true).values());
      spills.headMap(round, true).clear();
    }
    for (Spill spill : ended) {
      try {
        spill.close();
      } catch (IOException e) {
        LOG.warn("cannot erase a round's working files: {}", e.toString());
      }
    }
  }
}
