package org.crosscut.protocol.groups;

/**
 * How a clustering's accounts are dealt into lots, each small enough for one thread to group. A
 * <em>section</em> is a cluster, or some of the islands. A lot has every {@code count}-th section.
 */
public record Lots(int k, int count) {
  /** A lot of this size needs about 1.3 GB. Tests lower it by the system property. */
  public static final int ACCOUNTS_A_LOT = Integer.getInteger("crosscut.accountsALot", 1 << 21);

  public static Lots of(int k, int accounts) {
    return new Lots(k, Math.clamp(Math.ceilDiv(accounts, ACCOUNTS_A_LOT), 1, k));
  }

  public int sections() {
    return k + count;
  }

  public int sectionOf(int cluster) {
    return cluster < k ? cluster : k + cluster % count;
  }

  public int lotOf(int cluster) {
    return sectionOf(cluster) % count;
  }

  /** Its place among its lot's sections. */
  public int placeOf(int cluster) {
    return sectionOf(cluster) / count;
  }

  public int sectionsIn(int lot) {
    return Math.ceilDiv(sections() - lot, count);
  }
}
