package org.crosscut.lab.faults.history;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One request to one node, and what came of it. Times are by {@link HistoryWriter#nowMillis}.
 *
 * @param subject the batch, round or account that was meant, if any
 * @param status {@link #NO_REPLY} if the connection failed or the wait ran out
 * @param clustering the one that a read was answered from, or 0
 * @param replayed whether a batch was answered from its key; absent for other calls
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
    @Nullable Boolean replayed,
    String reply) {
  public static final int NO_REPLY = 0;

  /** How long a client waits for a reply. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** All reads but the numbered one ask for the latest clustering. */
  public enum Kind {
    TRANSFERS,
    /** The key of an acknowledged batch, with another body. */
    KEY_REUSED,
    /** An acknowledged batch's rows under a new key, and then one that is malformed. */
    BAD_BATCH,
    ASK_ROUND,
    POLL_ROUND,
    /** The state of a round that has been seen to end. */
    RECALL_ROUND,
    READ_MANIFEST,
    READ_CLUSTERS,
    READ_CANDIDATES,
    READ_LABELS,
    READ_MEMBERS,
    READ_ACCOUNT,
    /** The manifest of a round that the hub has called published. */
    READ_NUMBERED,
    STATUS,
    /** The link process's count for a round, between the call's two times. */
    COUNT_BYTES
  }

  public boolean reads() {
    return kind.name().startsWith("READ");
  }

  public boolean readsLatest() {
    return reads() && kind != Kind.READ_NUMBERED;
  }

  public boolean succeeded() {
    return status / 100 == 2;
  }

  /** A client that gives up this late had no processor itself, and proves nothing of the node. */
  public boolean stalled() {
    return status == NO_REPLY && answeredMillis - sentMillis > TIMEOUT.toMillis() + 500;
  }

  /** Whether the node said nothing about the request itself, so that it is worth repeating. */
  public boolean undecided() {
    return status == NO_REPLY || status == 503;
  }
}
