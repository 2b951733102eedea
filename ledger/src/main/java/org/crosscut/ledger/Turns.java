package org.crosscut.ledger;

import java.util.HexFormat;
import org.crosscut.ledger.Recovery.Turn;
import org.crosscut.ledger.rows.Facts;

/**
 * Keeps an older update from replacing a newer one after a loss. With no version, updates have only
 * the order of their arrival, which lost batches upset. So a name that is updated then gets its
 * sender's mark, and takes no further change that nothing puts in order. One that is only added may
 * be updated, but not taken back: a delete or a pending row may well be older than an insert.
 */
final class Turns {
  /** The mark of a name whose last change came in its turn. */
  static final int IN_TURN = 0;

  /** That of one which a replay in order has changed. */
  private static final int REPLAYED = 1;

  /** The same, where that undid a change that came too soon. Every later replay applies to it. */
  private static final int REWOUND = 2;

  private static final int OF_KEYS = 3;

  /** Beside a sender's mark, on a name that the sender has only added. */
  private static final int ADDED = 1 << 25;

  /**
   * The mark of such a name once a replayed file has taken its payment back. It lasts, for a second
   * replay.
   */
  private static final int TAKEN_BACK = ADDED | REPLAYED;

  private final Turn turn;
  private final boolean isSavedAlready;
  private final boolean revised;
  private final boolean ofFile;
  private final int sender;

  /** Whether the batch surely comes after all that its own file or stream has saved. */
  private final boolean followsItsOwn;

  private final boolean isBehindItsStream;

  Turns(LedgerState state, Batch batch) {
    turn = batch.sender().recovery().turn();
    Load.Part part = batch.part();
    FileLoad file = batch.file();
    isSavedAlready = batch.sender().recovery().isSavedAlready();
    revised = batch.revised();
    ofFile = file != null;
    sender = part != null ? markOf(part.id()) : file != null ? markOf(file.id()) : OF_KEYS;
    Load stream = part == null ? null : state.loads.stream(part.id());
    isBehindItsStream = part != null && stream != null && stream.next() > part.rows().last();
    followsItsOwn = file != null || (stream != null && !isBehindItsStream);
  }

  /** A second key, which a batch has if it was saved while its turn was unknown. */
  static byte[] outOfTurn(byte[] keyDigest) {
    return RowNames.ofKey("\nout of turn " + HexFormat.of().formatHex(keyDigest));
  }

  /** The same for one that was saved in a replay. */
  static byte[] inReplay(byte[] keyDigest) {
    return RowNames.ofKey("\nin a replay " + HexFormat.of().formatHex(keyDigest));
  }

  private static int markOf(String load) {
    return OF_KEYS + 1 + (load.hashCode() & 0xffffff);
  }

  boolean isReplay() {
    return turn == Turn.IN_ORDER || isSavedAlready;
  }

  /** What the batch leaves on each name that it updates, and a replay on each that it adds. */
  int mark(int before, Transfer row) {
    if (turn == Turn.IN_ORDER && before > ADDED && !row.payment)
      return ofFile ? TAKEN_BACK : REWOUND;
    if (putsBack(before) && !row.corrects) return before;
    return switch (turn) {
      case SURE, LAST_LOST -> IN_TURN;
      case IN_ORDER -> rewinds(before) ? REWOUND : REPLAYED;
      case AGAIN, ONCE_MORE -> revised ? REWOUND : REPLAYED;
      case UNSURE -> revised && isBehindItsStream && before == REWOUND ? REWOUND : sender;
    };
  }

  /** Whether a row that the batch adds, and that is no update, leaves {@link #markOfAdded}. */
  boolean marksAdded(Transfer row) {
    return revised && turn == Turn.UNSURE && row.version == Facts.NO_VERSION;
  }

  int markOfAdded() {
    return ADDED | sender;
  }

  /**
   * A file has no key by which to come {@link Turn#AGAIN}, so the name says that its turn is due.
   */
  boolean putsBack(int mark) {
    return turn == Turn.IN_ORDER && ofFile && mark == TAKEN_BACK;
  }

  /** Whether the batch sets such a name back to where it stood in the batch's own time. */
  boolean rewinds(int mark) {
    return isSavedAlready || (turn == Turn.IN_ORDER && mark > REPLAYED && mark < ADDED);
  }

  /** A saved batch that comes again in its turn only restores what the replay has changed. */
  boolean leavesAlone(int mark) {
    if (turn == Turn.ONCE_MORE) return mark != REWOUND;
    if (revised) return turn == Turn.AGAIN && (mark == IN_TURN || mark > TAKEN_BACK);
    return turn == Turn.AGAIN && mark != REPLAYED && mark != REWOUND;
  }

  /** The same for a stream's row at a saved offset, which may come under a new key. */
  boolean appliesAtSavedOffset(int mark) {
    return revised && turn == Turn.IN_ORDER && mark == REWOUND;
  }

  /**
   * For a row that would change a name with that mark, and has no higher version.
   *
   * @throws Refused if it may be the older of the two
   */
  void requireOrder(int mark, Transfer row) {
    if (mark > ADDED && row.payment) return;
    int changer = mark & ~ADDED;
    if (changer <= REWOUND || (turn != Turn.UNSURE && turn != Turn.LAST_LOST)) return;
    if (changer == sender && followsItsOwn) return;
    throw new Refused(
        Refusal.ofRow(
            Refusal.ORDER,
            row,
            "another batch has changed this id since the bank was restored, and no version says"
                + " which is newer. Stop the feed, and send all its batches since the backup again,"
                + " up to its very latest, in their first order, with their keys and the header"
                + " In-Order: true."
                + " If none is missing, run 'crosscut accept-loss' and send this one again"));
  }
}
