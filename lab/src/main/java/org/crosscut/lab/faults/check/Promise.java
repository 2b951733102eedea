package org.crosscut.lab.faults.check;

/** What a history is held to. {@code docs/guarantees.md} states each in full. */
public enum Promise {
  SAVED("Saved"),
  SAME_KEY_SAME_REPLY("Same key, same reply"),
  ONE_SNAPSHOT("One snapshot"),
  SPARSIFIER("Sparsifier"),
  QUALITY("Quality"),
  STALE_NEVER_PARTIAL("Stale, never partial"),
  NEVER_STUCK("Never stuck"),
  CONTAINED("A failure stays in its site"),
  TRAFFIC("Traffic"),
  RAW_EDGES_STAY_HOME("Raw edges stay home"),
  MEMBERS("Members"),
  ONE_HUB("One hub"),
  NEIGHBOURING_RELEASES("Neighbouring releases"),
  ROUNDS_SURVIVE("Rounds survive"),
  RECOVERY("Recovery");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  @Override
  public String toString() {
    return title;
  }
}
