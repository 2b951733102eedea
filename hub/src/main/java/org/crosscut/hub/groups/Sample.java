package org.crosscut.hub.groups;

import java.util.List;
import java.util.function.BiConsumer;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.groups.Lots;

/**
 * One rank's rows of the merged sample, as its round ends.
 *
 * @param label by slot, the final one
 * @param ids by label, its cluster
 */
@SuppressWarnings("ArrayRecordComponent")
public record Sample(Graph graph, int[] label, int[] ids, Head head) {
  /** {@code banks} has the vertices of each. */
  public Sample(Graph graph, int[] label, int[] ids, int k, Partition banks) {
    this(graph, label, ids, new Head(Lots.of(k, banks.total()), banks.starts()));
  }

  /** What every lot's work needs to know. */
  @SuppressWarnings("ArrayRecordComponent")
  record Head(Lots lots, int[] bankStarts) {
    static final String FILE = "head";

    int accounts() {
      return bankStarts[bankStarts.length - 1];
    }
  }

  /** Names a team's sample. Another attempt's may have other labels. */
  public static String nameOf(long round, Team team) {
    return round + "-" + Long.toHexString(team.id());
  }

  static long roundOf(String name) {
    return Long.parseLong(name.substring(0, name.indexOf('-')));
  }

  /** Gives each of its files to {@code store}, from several threads. */
  void write(BiConsumer<String, byte[]> store) {
    if (graph.team().rank() == 0) store.accept(Head.FILE, Bundle.of(List.of(Json.write(head()))));
    new Stripes(this).write(store);
  }
}
