package org.crosscut.spectral;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.graph.EdgeList;

/** A payments graph under construction: equal communities of consecutive accounts, and oddities. */
public final class Planted {
  private static final int PAYMENTS_AN_ACCOUNT = 12;

  private final EdgeList edges = new EdgeList();
  private final SplittableRandom random;
  private final int size;
  private final int members;
  private int vertices;

  /** Amounts are log-normal around 50, with the given spread. */
  public Planted(int communities, int size, double mixing, double spread, long seed) {
    this.random = new SplittableRandom(seed);
    this.size = size;
    this.members = communities * size;
    this.vertices = members;
    for (int payment = 0; payment < PAYMENTS_AN_ACCOUNT * members; payment++) {
      int payer = payment % members;
      int payee =
          random.nextDouble() < mixing
              ? random.nextInt(members)
              : payer - payer % size + random.nextInt(size);
      edges.add(payer, payee, (float) (50 * Math.exp(spread * random.nextGaussian())));
    }
  }

  public EdgeList edges() {
    return edges;
  }

  public int vertices() {
    return vertices;
  }

  /** New accounts, each with this many small payments to random members of the communities. */
  public int[] addAccounts(int count, int payments) {
    int[] added = IntStream.range(vertices, vertices + count).toArray();
    vertices += count;
    for (int payment = 0; payment < count * payments; payment++) {
      edges.add(added[payment % count], random.nextInt(members), 50);
    }
    return added;
  }

  /** Each account pays the next. */
  public void chain(float amount, int... accounts) {
    for (int i = 1; i < accounts.length; i++) {
      edges.add(accounts[i - 1], accounts[i], amount);
    }
  }

  /** The share of the communities' members that have their community's own, distinct label. */
  public double recovered(int[] label) {
    int labels = Arrays.stream(label).max().orElseThrow() + 1;
    boolean[] taken = new boolean[labels];
    int right = 0;
    for (int first = 0; first < members; first += size) {
      int[] count = new int[labels];
      int commonest = label[first];
      for (int v = first; v < first + size; v++) {
        commonest = ++count[label[v]] > count[commonest] ? label[v] : commonest;
      }
      right += taken[commonest] ? 0 : count[commonest];
      taken[commonest] = true;
    }
    return (double) right / members;
  }
}
