package org.crosscut.protocol.control;

import org.crosscut.protocol.members.Membership;

/**
 * One of the two sites that can be the hub. They own the <em>epochs</em> in turn, so no two ever
 * claim the same, and an epoch alone says who publishes in it.
 */
public enum HubSite {
  HUB("hub"),
  STANDBY("standby");

  /** Above every site's number on the links. */
  public static final int SITES = Membership.MOST_BANKS + 2;

  private final String siteName;

  HubSite(String siteName) {
    this.siteName = siteName;
  }

  /** The one that owns the epoch. Every cluster begins in epoch 0. */
  public static HubSite of(long epoch) {
    return epoch % 2 == 0 ? HUB : STANDBY;
  }

  public String siteName() {
    return siteName;
  }

  public HubSite other() {
    return this == HUB ? STANDBY : HUB;
  }

  /** Its first epoch after that one. */
  public long epochAfter(long epoch) {
    return of(epoch + 1) == this ? epoch + 1 : epoch + 2;
  }

  /**
   * Its number on the links between sites. A round's messages go to {@code RoundSpec.hub()}
   * instead, which stands for whichever hub runs that round.
   */
  public int site() {
    return this == HUB ? Membership.MOST_BANKS : Membership.MOST_BANKS + 1;
  }

  /** Whether this number on the links is a hub's. A bank's is its permanent number. */
  public static boolean isHub(int site) {
    return site >= Membership.MOST_BANKS;
  }

  /** The one with this number on the links, which is no bank's. */
  public static HubSite at(int site) {
    return site == HUB.site() ? HUB : STANDBY;
  }
}
