package org.crosscut.lab.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.protocol.Json;

/** Writes a {@link History} as it happens, and keeps its one clock. Thread-safe. */
public final class HistoryWriter {
  private static final int LONGEST_INLINE_BYTES = 300;

  private final Path folder;
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final Set<String> stored = ConcurrentHashMap.newKeySet();

  public HistoryWriter(Path folder, Plan plan) throws IOException {
    if (Files.exists(folder.resolve(History.PLAN))) {
      throw new Failure(folder + " already holds a history.");
    }
    this.folder = folder;
    Files.createDirectories(folder.resolve(History.REPLIES));
    Files.createFile(folder.resolve(History.CALLS));
    Files.createFile(folder.resolve(History.FAULTS));
    Folders.writeJson(folder.resolve(History.PLAN), plan);
  }

  public Path folder() {
    return folder;
  }

  /** Unix time, on a clock that never steps back. */
  public long nowMillis() {
    return startMillis + (System.nanoTime() - startNanos) / 1_000_000;
  }

  public void add(Call call) {
    append(History.CALLS, call);
  }

  public void add(Fault fault) {
    append(History.FAULTS, fault);
  }

  /** What stands for this body in a call. */
  public String keep(byte[] body) {
    if (body.length <= LONGEST_INLINE_BYTES) {
      return new String(body, UTF_8);
    }
    String name = UUID.nameUUIDFromBytes(body).toString();
    try {
      if (stored.add(name)) {
        Files.write(folder.resolve(History.REPLIES).resolve(name), body);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return History.STORED + name;
  }

  private synchronized void append(String file, Object event) {
    try {
      Files.writeString(
          folder.resolve(file),
          Json.MAPPER.writeValueAsString(event) + "\n",
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
