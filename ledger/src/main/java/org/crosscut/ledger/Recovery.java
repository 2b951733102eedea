package org.crosscut.ledger;

import java.util.List;

/**
 * What a bank knows of a batch while it may lack others that it had acknowledged. Those are then
 * sent again, and look just like new ones. Only a guarded batch has any but {@link #NONE}.
 *
 * @param redeclared whether its source's profile has been declared since the loss
 */
public record Recovery(Turn turn, boolean redeclared) {
  public static final Recovery NONE = new Recovery(Turn.SURE, false);

  /** How a batch's arrival compares with the order in which the batches were first sent. */
  public enum Turn {
    /** Nothing is lost, or a topic's offsets keep the order. */
    SURE,
    /** It may be older than one that came before it, or newer than one that is yet to come. */
    UNSURE,
    /** It is the newest that the bank is known to have lost, so no older one follows. */
    LAST_LOST,
    /** Its sender says that all are coming again, in their first order. */
    IN_ORDER,
    /** The same, and it was saved out of turn: it puts back what the replay has undone. */
    AGAIN,
    /** Any other that has been saved since the loss, and comes in a further replay. */
    ONCE_MORE;

    private static final List<Turn> BY_CODE =
        List.of(SURE, UNSURE, LAST_LOST, IN_ORDER, AGAIN, ONCE_MORE);
  }

  boolean mayBeOutOfTurn() {
    return turn == Turn.UNSURE || turn == Turn.LAST_LOST;
  }

  boolean isSavedAlready() {
    return turn == Turn.AGAIN || turn == Turn.ONCE_MORE;
  }

  static Recovery of(int code) {
    return new Recovery(Turn.BY_CODE.get(code >> 1), (code & 1) != 0);
  }

  int code() {
    return Turn.BY_CODE.indexOf(turn) << 1 | (redeclared ? 1 : 0);
  }
}
