package org.crosscut.site.node;

/**
 * Whose {@link Orders} a node obeys. Terms rank leaders only while the log lasts: a restore repeats
 * them. So a tenure holds a node only for as long as it keeps calling.
 */
final class Allegiance {
  /** A leader that knows of this node calls several times as often. */
  static final long FORGOTTEN_MILLIS = 3000;

  enum Verdict {
    OBEY,
    /** Obey as a new process would, since the caller may know nothing of what went before. */
    START_ANEW,
    IGNORE
  }

  private boolean sworn;
  private long tenure;
  private long term;
  private long serial;
  private long heardMillis;

  Verdict hear(long itsTenure, long itsTerm, long itsSerial, long nowMillis) {
    boolean later = !sworn || itsTerm > term || (itsTerm == term && itsSerial > serial);
    if (!later && (itsTenure == tenure || !forgotten(nowMillis))) return Verdict.IGNORE;
    sworn = true;
    tenure = itsTenure;
    term = itsTerm;
    serial = itsSerial;
    heardMillis = nowMillis;
    return later ? Verdict.OBEY : Verdict.START_ANEW;
  }

  boolean forgotten(long nowMillis) {
    return !sworn || nowMillis - heardMillis >= FORGOTTEN_MILLIS;
  }
}
