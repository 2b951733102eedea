package org.crosscut.bank.round.close;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;

/** Brings the parts of a bank's result together. */
public final class Gathering {
  private Gathering() {}

  /** At rank 0, the names of all ranks' files, by rank. Collective. */
  public static List<String> fileNames(Team team, List<String> own) {
    return atFirstRank(team, own, (name, out) -> out.writeString(name), ByteReader::readString);
  }

  /** At rank 0, all ranks' items, by rank. Collective. */
  static <T> List<T> atFirstRank(
      Team team, List<T> own, BiConsumer<T, ByteWriter> write, Function<ByteReader, T> read) {
    ByteWriter out = new ByteWriter();
    own.forEach(item -> write.accept(item, out));
    ByteReader in = new ByteReader(Packed.join(Collectives.gather(team, out.toArray())));
    List<T> items = new ArrayList<>();
    while (in.remaining() > 0) {
      items.add(read.apply(in));
    }
    return items;
  }
}
