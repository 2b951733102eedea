package org.crosscut.protocol.control;

/** How far a leader has got with storing an outcome. */
public enum Custody {
  ABSENT,
  /** Its own computation listens for the hub's. */
  AWAITED,
  STORING,
  /** It is on a majority of the site's disks. */
  STORED
}
