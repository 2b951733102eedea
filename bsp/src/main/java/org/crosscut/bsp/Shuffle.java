package org.crosscut.bsp;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;

/** Sorts records of any length into numbered bins, each of which one rank collects. */
public final class Shuffle {
  private static final byte[] NOTHING = new byte[0];

  /** Writes some of a rank's records. Tasks run on several threads. */
  public interface Task {
    void write(int task, IntFunction<ByteWriter> bin);
  }

  private Shuffle() {}

  /**
   * For each of this rank's bins, all that was written to it, in order of rank and then of task.
   * Collective.
   */
  public static List<byte[]> run(Team team, Partition bins, int tasks, Task task) {
    byte[][] written = write(bins.total(), tasks, task);
    if (team.size() == 1) {
      return List.of(written);
    }
    byte[][] messages = new byte[team.size()][];
    Parallel.forEach(
        team.size(), rank -> messages[rank] = take(written, bins.first(rank), bins.count(rank)));
    List<ByteReader> arrived = Stream.of(team.exchange(messages)).map(ByteReader::new).toList();
    List<byte[]> own = new ArrayList<>();
    while (own.size() < bins.count(team.rank())) {
      own.add(Packed.join(arrived.stream().map(ByteReader::readBytes).toArray(byte[][]::new)));
    }
    return own;
  }

  private static byte[][] write(int bins, int tasks, Task task) {
    List<byte[][]> byTask =
        Parallel.map(
            tasks,
            number -> {
              ByteWriter[] out = new ByteWriter[bins];
              Arrays.setAll(out, _ -> new ByteWriter(0));
              task.write(number, bin -> out[bin]);
              return Stream.of(out).map(ByteWriter::toArray).toArray(byte[][]::new);
            });
    byte[][] joined = new byte[bins][];
    Parallel.forEach(
        bins,
        bin -> {
          joined[bin] = Packed.join(byTask.stream().map(out -> out[bin]).toArray(byte[][]::new));
          byTask.forEach(out -> out[bin] = NOTHING);
        });
    return joined;
  }

  /** Moves some of the bins into one message. */
  private static byte[] take(byte[][] bins, int first, int count) {
    byte[][] fields = new byte[2 * count][];
    for (int i = 0; i < count; i++) {
      fields[2 * i] = new ByteWriter().writeVarInt(bins[first + i].length).toArray();
      fields[2 * i + 1] = bins[first + i];
      bins[first + i] = NOTHING;
    }
    return Packed.join(fields);
  }
}
