package org.crosscut.bank.groups;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.protocol.groups.Preface;
import org.crosscut.protocol.groups.Slip;

/**
 * One leader's fetching of a clustering's groups from the hub, each part into a file that is named
 * by its number. Not thread-safe.
 */
final class Haul {
  private static final int FEWEST_LANES = 2;
  private static final int MOST_LANES = 16;

  /** Pieces wait in line with heartbeats, so a slower answer takes a lane away. */
  private static final long QUICK_MILLIS = 700;

  /** A line loses nothing, but the hub may have been unable to answer. */
  private static final long REPEAT_MILLIS = 3000;

  private static final long MOST_REPEAT_MILLIS = 24_000;

  private record Asked(Slip.Want want, long line, long atMillis, long pauseMillis) {}

  private final long round;
  private final Path folder;
  private final Map<Integer, Asked> open = new TreeMap<>();
  private int lanes = FEWEST_LANES;
  private int begun;
  private int parts = 1;
  private long bytes;

  Haul(long round, Path folder) {
    this.round = round;
    this.folder = folder;
  }

  static Path fileOf(Path folder, int part) {
    return folder.resolve("part-" + part);
  }

  boolean isWhole() {
    return begun == parts && open.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** The wants to send now. {@code line} is the gateway's to the hub. */
  List<Slip.Want> ask(long line, long nowMillis) {
    List<Slip.Want> wants = new ArrayList<>();
    if (line == 0) return wants;
    for (; begun < parts && open.size() < lanes; begun++) open(new Slip.Want(round, begun, 0));
    for (Asked last : List.copyOf(open.values())) {
      if (last.line == line && nowMillis - last.atMillis < last.pauseMillis) continue;
      long pause =
          last.line == line ? Math.min(2 * last.pauseMillis, MOST_REPEAT_MILLIS) : REPEAT_MILLIS;
      open.put(last.want.part(), new Asked(last.want, line, nowMillis, pause));
      wants.add(last.want);
    }
    return wants;
  }

  private void open(Slip.Want want) {
    open.put(want.part(), new Asked(want, 0, 0, 0));
  }

  void take(Slip.Piece piece, long nowMillis) throws IOException {
    Slip.Want want = piece.asked();
    Asked asked = open.get(want.part());
    if (asked == null || !asked.want.equals(want)) return;
    Path file = fileOf(folder, want.part());
    Files.write(file, piece.bytes(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    bytes += piece.bytes().length;
    lanes =
        Math.clamp(
            lanes + (nowMillis - asked.atMillis < QUICK_MILLIS ? 1 : -1), FEWEST_LANES, MOST_LANES);
    int end = want.offset() + piece.bytes().length;
    if (end < piece.length()) {
      open(new Slip.Want(round, want.part(), end));
      return;
    }
    open.remove(want.part());
    if (want.part() == 0) parts += Preface.decode(Files.readAllBytes(file)).lots().count();
  }
}
