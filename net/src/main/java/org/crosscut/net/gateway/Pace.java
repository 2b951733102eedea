package org.crosscut.net.gateway;

import org.crosscut.protocol.timeline.Sheet;

/**
 * How fast a link carried this site's backlog in the newest round.
 *
 * @param extraLanes the connections that were worth adding, which shows loss
 */
public record Pace(long bitsPerSecond, int extraLanes) {
  public boolean isSlow() {
    return Sheet.Upload.isSlow(bitsPerSecond / Byte.SIZE);
  }
}
