package org.crosscut.spectral.search;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;

/** A graph of sets of accounts, which one rank holds whole. A link stands at both of its ends. */
@SuppressWarnings("ArrayRecordComponent")
record Nodes(Body[] body, Links[] links) {
  private static final int GRAIN = 1 << 9;

  /** The first {@code rings} nodes are rings. A link may have been kept in one layer only. */
  static Nodes of(Search.Layer votes, Search.Layer money, int rings) {
    int count = votes.size().length;
    Body[] body = new Body[count];
    Links[] links = new Links[count];
    Graph byVotes = votes.links();
    Graph byMoney = money.links();
    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          Links.Summer summer = new Links.Summer(count);
          for (int v = from; v < to; v++) {
            body[v] =
                new Body(
                    money.size()[v],
                    votes.size()[v],
                    votes.volume()[v],
                    votes.cut()[v],
                    money.volume()[v],
                    money.cut()[v],
                    v < rings);
            for (int e = byVotes.start()[v]; e < byVotes.start()[v + 1]; e++) {
              summer.add(byVotes.target()[e], byVotes.weight()[e], 0);
            }
            for (int e = byMoney.start()[v]; e < byMoney.start()[v + 1]; e++) {
              summer.add(byMoney.target()[e], 0, byMoney.weight()[e]);
            }
            links[v] = summer.take();
          }
        });
    return new Nodes(body, links);
  }

  int count() {
    return body.length;
  }

  /** A node for each label, given the totals of each. */
  Nodes merged(int[] label, Body[] bodies) {
    Links[] merged = new Links[bodies.length];
    Links.Summer summer = new Links.Summer(bodies.length);
    long[] order = new long[label.length];
    Arrays.setAll(order, node -> (long) label[node] << Integer.SIZE | node);
    Arrays.sort(order);
    for (int own = 0, at = 0; own < merged.length; own++) {
      int self = own;
      for (; at < order.length && label[(int) order[at]] == own; at++) {
        summer.addAll(links[(int) order[at]], other -> label[other] == self ? -1 : label[other]);
      }
      merged[own] = summer.take();
    }
    return new Nodes(bodies, merged);
  }

  /** The totals of each label below {@code labels}. */
  Body[] bodies(int[] label, int labels) {
    Body[] sum = new Body[labels];
    Arrays.fill(sum, Body.EMPTY);
    for (int node = 0; node < count(); node++) {
      double votes = 0;
      double money = 0;
      for (int link = 0; link < links[node].size(); link++) {
        int other = links[node].other(link);
        if (other < node && label[other] == label[node]) {
          votes += links[node].votes(link);
          money += links[node].money(link);
        }
      }
      sum[label[node]] = sum[label[node]].plus(body[node], votes, money);
    }
    return sum;
  }
}
