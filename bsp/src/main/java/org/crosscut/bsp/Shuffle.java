package org.crosscut.bsp;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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

  /** As below, for bins that are dealt to ranks in ranges. Returns only this rank's. */
  public static List<byte[]> run(Team team, Partition bins, int tasks, Task task) {
    int[] rankOfBin = IntStream.range(0, bins.total()).map(bins::owner).toArray();
    return List.of(run(team, rankOfBin, tasks, task))
        .subList(bins.first(team.rank()), bins.first(team.rank() + 1));
  }

  /**
   * By bin, all that was written to it, in order of rank and then of task. Other ranks' bins are
   * empty. Collective.
   */
  public static byte[][] run(Team team, int[] rankOfBin, int tasks, Task task) {
    byte[][] bins = write(rankOfBin.length, tasks, task);
    if (team.size() == 1) {
      return bins;
    }
    byte[][] messages = new byte[team.size()][];
    Parallel.forEach(team.size(), rank -> messages[rank] = take(bins, binsOf(rank, rankOfBin)));
    List<ByteReader> arrived = Stream.of(team.exchange(messages)).map(ByteReader::new).toList();
    for (int bin : binsOf(team.rank(), rankOfBin)) {
      bins[bin] = Packed.join(arrived.stream().map(ByteReader::readBytes).toArray(byte[][]::new));
    }
    return bins;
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

  private static int[] binsOf(int rank, int[] rankOfBin) {
    return IntStream.range(0, rankOfBin.length).filter(bin -> rankOfBin[bin] == rank).toArray();
  }

  /** Moves some of the bins into one message. */
  private static byte[] take(byte[][] bins, int[] some) {
    byte[][] fields = new byte[2 * some.length][];
    for (int i = 0; i < some.length; i++) {
      fields[2 * i] = new ByteWriter().writeVarInt(bins[some[i]].length).toArray();
      fields[2 * i + 1] = bins[some[i]];
      bins[some[i]] = NOTHING;
    }
    return Packed.join(fields);
  }
}
