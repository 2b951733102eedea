package org.crosscut.net.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosscut.base.files.ContentName;
import org.crosscut.base.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One voter's folder of stored files: which of them are intact, and which may be deleted. */
final class Shelf {
  private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);

  interface Writer {
    void write(Path file) throws IOException;
  }

  private final Path folder;
  private final Duration grace;
  private final List<Object> locks = Stream.generate(Object::new).limit(64).toList();

  /** The modification time that each file had when its content was last checked. */
  private final Map<String, FileTime> verified = new ConcurrentHashMap<>();

  private final Set<String> damaged = ConcurrentHashMap.newKeySet();
  private final AtomicLong losses = new AtomicLong();
  private final AtomicLong arrivals = new AtomicLong();

  /** The files that a log entry may yet name, each with the number of its last arrival. */
  private final Map<String, Long> held = new ConcurrentHashMap<>();

  private final Map<Path, Long> unwantedSinceNanos = new ConcurrentHashMap<>();

  Shelf(Path folder, Duration grace) throws IOException {
    this.folder = Disk.createFolder(folder);
    this.grace = grace;
    // A process that was killed may have left names that are not yet durable.
    Disk.sync(folder);
    // What that process was given may belong to a round that is still open.
    Disk.list(folder).forEach(file -> held.put(nameOf(file), 0L));
  }

  Path fileOf(String name) {
    return folder.resolve(ContentName.check(name));
  }

  /** Writes the file unless it is intact, and holds it either way. */
  void save(String name, Writer writer) throws IOException {
    Path file = fileOf(name);
    synchronized (lockOf(name)) {
      held.put(name, arrivals.incrementAndGet());
      unwantedSinceNanos.remove(file);
      if (isIntact(name)) return;
      Disk.createFolder(folder);
      writer.write(file);
      verified.put(name, Files.getLastModifiedTime(file));
      damaged.remove(name);
    }
  }

  long arrivals() {
    return arrivals.get();
  }

  boolean holdsUnreleased() {
    return !held.isEmpty();
  }

  void release(long upToArrival) {
    held.values().removeIf(arrival -> arrival <= upToArrival);
  }

  boolean wasIntact(String name) {
    return verified.containsKey(name);
  }

  boolean offers(String name) {
    return wasIntact(name) || (Files.exists(fileOf(name)) && !damaged.contains(name));
  }

  /** Reads the content only if the file was modified since it was last read. */
  boolean isIntact(String name) {
    Path file = fileOf(name);
    FileTime checked = verified.get(name);
    try {
      FileTime modified = Files.getLastModifiedTime(file);
      if (modified.equals(checked) || ContentName.matches(file, name)) {
        verified.put(name, modified);
        return true;
      }
      damaged.add(name);
    } catch (IOException missing) {
      LOG.debug("cannot read {}", file);
    }
    // A copy that has arrived meanwhile keeps its record.
    if (checked != null && verified.remove(name, checked)) losses.incrementAndGet();
    return false;
  }

  void condemn(String name) {
    LOG.warn("{} is damaged", fileOf(name));
    damaged.add(name);
    forget(name);
  }

  long losses() {
    return losses.get();
  }

  /** Deletes each file that has been neither held nor retained for the grace, or is damaged. */
  void sweep(Predicate<String> retained) throws IOException {
    List<Path> files = Disk.list(folder);
    unwantedSinceNanos.keySet().retainAll(Set.copyOf(files));
    for (Path file : files) {
      String name = nameOf(file);
      if (held.containsKey(name) || retained.test(name)) unwantedSinceNanos.remove(file);
      else deleteAfterGrace(file, name);
    }
  }

  private void deleteAfterGrace(Path file, String name) throws IOException {
    synchronized (lockOf(name)) {
      if (held.containsKey(name)) return;
      long nowNanos = System.nanoTime();
      long sinceNanos = unwantedSinceNanos.computeIfAbsent(file, _ -> nowNanos);
      if (nowNanos - sinceNanos > grace.toNanos() || provesDamaged(name)) {
        Files.deleteIfExists(file);
        damaged.remove(name);
        forget(name);
      }
    }
  }

  /** Nothing else checks an unwanted file from before the start, and no reader can use it then. */
  private boolean provesDamaged(String name) {
    return !wasIntact(name) && !isIntact(name) && damaged.contains(name);
  }

  private void forget(String name) {
    if (verified.remove(name) != null) losses.incrementAndGet();
  }

  /** Unfinished files carry a suffix, and share the name and lock of the finished one. */
  static String nameOf(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("\\..*", "");
  }

  private Object lockOf(String name) {
    return locks.get(Math.floorMod(name.hashCode(), locks.size()));
  }
}
