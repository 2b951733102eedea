package org.crosscut.lab.faults.history;

/**
 * One request to one node, and what came of it. Times are by {@link HistoryWriter#nowMillis}.
 *
 * @param subject the batch, round or account that was meant, if any
 * @param status {@link #NO_REPLY} if the connection failed or the wait ran out
 * @param clustering the one that a read was answered from, or 0
 * @param reply the body, as {@link History#text} resolves it
 */
public record Call(
    Kind kind,
    String site,
    String node,
    int subject,
    long sentMillis,
    long answeredMillis,
    int status,
    long clustering,
    boolean stale,
    String reply) {
  public static final int NO_REPLY = 0;

  /** The four reads ask for the latest clustering. */
  public enum Kind {
    TRANSFERS,
    /** The key of an acknowledged batch, with another body. */
    KEY_REUSED,
    ASK_ROUND,
    POLL_ROUND,
    READ_MANIFEST,
    READ_CLUSTERS,
    READ_LABELS,
    READ_ACCOUNT
  }

  public boolean succeeded() {
    return status / 100 == 2;
  }

  /** Whether the node said nothing about the request itself, so that it is worth repeating. */
  public boolean undecided() {
    return status == NO_REPLY || status == 503;
  }
}
