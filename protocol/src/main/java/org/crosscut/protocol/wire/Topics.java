package org.crosscut.protocol.wire;

/**
 * A list that travels in pieces has a topic for each, so that any rank can send or read any one.
 */
public final class Topics {
  private Topics() {}

  public static String piece(String topic, int number) {
    return topic + "/" + number;
  }
}
