package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Counts;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.graph.codec.WeightCode;
import org.crosscut.protocol.stage.Relay;
import org.crosscut.protocol.wire.EdgePage;

/**
 * Turns kept edges into coded pages, over the team. Each edge travels to its page's rank as one
 * sortable number: its row within the page, its target and its weight's step.
 */
final class Pages {
  private static final int STEP_BITS = 16;
  private static final int ROW_SHIFT = STEP_BITS + Integer.SIZE;

  private Pages() {}

  /** At rank 0, all pages in order. The edges are between seats. Collective. */
  static List<byte[]> encode(Team team, EdgeList edges, int[] blockStarts, int seats) {
    int rows = blockStarts[blockStarts.length - 1];
    Partition coders = Workers.deal(EdgePage.count(rows), team);
    long[][] arrived = Collectives.exchange(team, deal(edges, coders));
    int first = coders.first(team.rank());
    return Relay.gather(
        team,
        Parallel.map(
            coders.count(team.rank()),
            i -> collect(arrived, i, first + i, rows).encode(blockStarts, seats)));
  }

  /** For each rank: where each of its pages begins, where the last one ends, and then the edges. */
  private static long[][] deal(EdgeList edges, Partition coders) {
    int[] from = edges.from();
    int[] to = edges.to();
    int[] next = new int[coders.total()];
    for (int i = 0; i < edges.size(); i++) {
      next[Math.min(from[i], to[i]) >>> EdgePage.ROW_BITS]++;
    }
    long[][] messages = new long[coders.ranks()][];
    long[][] messageOfPage = new long[coders.total()][];
    for (int rank = 0; rank < messages.length; rank++) {
      int first = coders.first(rank);
      int pages = coders.count(rank);
      messages[rank] = new long[pages + 1 + Arrays.stream(next, first, first + pages).sum()];
      messages[rank][0] = pages + 1L;
      for (int i = 0; i < pages; i++) {
        messages[rank][i + 1] = messages[rank][i] + next[first + i];
        next[first + i] = (int) messages[rank][i];
        messageOfPage[first + i] = messages[rank];
      }
    }
    for (int i = 0; i < edges.size(); i++) {
      int row = Math.min(from[i], to[i]);
      int page = row >>> EdgePage.ROW_BITS;
      messageOfPage[page][next[page]++] =
          (long) (row % EdgePage.ROWS) << ROW_SHIFT
              | (long) Math.max(from[i], to[i]) << STEP_BITS
              | (char) WeightCode.step(edges.weight()[i]);
    }
    return messages;
  }

  /** The {@code page}-th that this rank codes, which is the {@code index}-th of the bank. */
  private static EdgePage collect(long[][] messages, int page, int index, int rows) {
    int firstRow = index * EdgePage.ROWS;
    int[] start = new int[Math.min(EdgePage.ROWS, rows - firstRow) + 1];
    for (long[] message : messages) {
      for (int i = (int) message[page]; i < message[page + 1]; i++) {
        start[(int) (message[i] >>> ROW_SHIFT)]++;
      }
    }
    long[] keys = new long[Counts.toStartsInPlace(start)];
    int[] next = start.clone();
    for (long[] message : messages) {
      for (int i = (int) message[page]; i < message[page + 1]; i++) {
        keys[next[(int) (message[i] >>> ROW_SHIFT)]++] = message[i];
      }
    }
    for (int row = 0; row + 1 < start.length; row++) {
      Arrays.sort(keys, start[row], start[row + 1]);
    }
    int[] target = new int[keys.length];
    int[] step = new int[keys.length];
    for (int e = 0; e < keys.length; e++) {
      target[e] = (int) (keys[e] >>> STEP_BITS);
      step[e] = (short) keys[e];
    }
    return new EdgePage(firstRow, start, target, step);
  }
}
