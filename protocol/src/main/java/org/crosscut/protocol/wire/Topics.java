package org.crosscut.protocol.wire;

/**
 * A list that travels in pieces has a topic for each, so that any rank can send or read any one.
 */
public final class Topics {
  private Topics() {}

  /**
   * Whether it leaves before the long messages that wait for its link. The search for flows sends
   * the hub a few megabytes, which the hub can join long before the pages have come.
   */
  public static boolean overtakes(String topic) {
    return topic.startsWith("flow-");
  }

  public static String piece(String topic, int number) {
    return topic + "/" + number;
  }
}
