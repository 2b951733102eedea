package org.crosscut.protocol.control;

/**
 * One of the two sites that can be the hub. They own the <em>epochs</em> in turn, so no two ever
 * claim the same, and an epoch alone says who publishes in it.
 */
public enum HubSite {
  HUB("hub"),
  STANDBY("standby");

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
  public int site(int banks) {
    return this == HUB ? banks : banks + 1;
  }

  /** The one with this number on the links, which is no bank's. */
  public static HubSite at(int site, int banks) {
    return site == HUB.site(banks) ? HUB : STANDBY;
  }
}
