package org.crosscut.ledger.rows;

/** What becomes of a row whose name is already known, at a bank or within one file. */
public enum Succession {
  /** It says the same, and is left out. Its version is recorded if that is higher. */
  REPEATED,
  /** It takes the known row's place. */
  CORRECTS,
  /** Its version is lower, so it is left out. */
  OUTDATED,
  /** It says something else, and nothing says which is right. */
  CONFLICTS;

  /**
   * @param same whether both have the same accounts, amount, day and standing as a payment
   * @param corrects whether its sender has said that it corrects
   */
  public static Succession of(boolean same, long knownVersion, long version, boolean corrects) {
    if (same) {
      return REPEATED;
    }
    if (version != Facts.NO_VERSION && version < knownVersion) {
      return OUTDATED;
    }
    return version > knownVersion || corrects ? CORRECTS : CONFLICTS;
  }

  /** The booking day of a name once a row has taken its place: one with no day keeps the known. */
  public static int day(int knownDay, int day) {
    return day == Facts.UNDATED ? knownDay : day;
  }

  /** The version of a name once it has met a row, which is the highest that it has had. */
  public static long version(long knownVersion, long version) {
    return Math.max(knownVersion, version);
  }
}
