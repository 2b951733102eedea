package org.crosscut.protocol.timeline;

import java.util.Locale;

/** What a core does, or why it is idle. A {@link Usage} goes by this order, so add at the end. */
public enum Use {
  /** The engine. */
  COMPUTING,
  /** The node itself: ingest, its log, and carrying messages. */
  NODE,
  /** Idle, while ranks wait and the site has messages queued for others. */
  SENDING,
  /** Idle, while the machine waits for a disk. */
  DISK,
  /** Taken by other programs, or withheld by the host, while a rank is at work. */
  OTHER_PROGRAMS,
  /** Idle, while a rank is at work on fewer threads than there are cores. */
  FEW_THREADS,
  /** Idle, while ranks wait for the site's other ranks or its voters. */
  OWN_SITE,
  /** Idle, while ranks wait for other sites. */
  OTHER_SITES,
  /** Idle, since the machine has no rank. */
  NO_WORK,
  /** The node or its engine did not run at all. */
  STOPPED;

  public static final int COUNT = values().length;

  /** As in JSON. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
