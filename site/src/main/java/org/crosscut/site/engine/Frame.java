package org.crosscut.site.engine;

import org.crosscut.base.Aborted;
import org.crosscut.base.Errors;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.slf4j.LoggerFactory;

/**
 * One message between a node and its engine. Both are of one build, so the format has no version.
 *
 * @param run the run of a rank that it is about
 */
record Frame(Kind kind, int run, long number, String text, byte[] body) {
  static final byte[] EMPTY = {};

  /** With each, what its number, text and body hold. Those with a reply are calls. */
  enum Kind {
    /**
     * To the engine: a task as JSON, and the brief. Replies with CPU milliseconds and the result.
     */
    RUN,
    /** To the engine: the reason. */
    HALT,
    /** To the engine: the size of the present cohort. */
    COHORT_SIZE,
    /** To the engine: the newest epoch whose work need not be kept. */
    FORGET,
    /** To the engine: 1 if rounds are shared among nodes. */
    REHEARSE,
    /** To the engine: what to prepare for later rounds. Replies with the result. */
    PREPARE,
    /** An address, and one piece of a message. */
    SEND_TO_RANK,
    /** An address. Replies with a step, and the next piece. */
    RECEIVE_FROM_RANK,
    /** Replies with the ranks of the present cohort, as JSON. */
    COHORT,
    /** Site, topic and message. */
    SEND_TO_SITE,
    /** Site and topic. Replies with the message. */
    RECEIVE_FROM_SITE,
    /** Replies once the leader has all that was sent. */
    FLUSH,
    /** The vertices. */
    VOUCH,
    /** The heap that the rank expects to need. */
    EXPECT,
    /** Its name. Replies once the leader knows, if it follows this rank. */
    STAGE,
    /** The nanosecond and the stage, then 1 if it begins, and the CPU milliseconds so far. */
    MARK,
    /** Turn, method and request. Replies with a voter's answer. */
    ASK_VOTERS,
    /** The engine's {@link Condition}. */
    CONDITION,
    /** The caller waits no longer. */
    CANCEL,
    REPLY,
    REFUSAL,
    ABORTED,
    UNAVAILABLE,
    NO_ROOM
  }

  static Frame of(Kind kind, int run, long number, String text) {
    return new Frame(kind, run, number, text, EMPTY);
  }

  static Frame reply(long number, byte[] body) {
    return new Frame(Kind.REPLY, 0, number, "", body);
  }

  /** An unforeseen exception's message might quote an account, so only its class is told. */
  static Frame failure(Throwable cause) {
    String reason = String.valueOf(cause.getMessage());
    return switch (cause) {
      case Refusal _ -> of(Kind.REFUSAL, 0, 0, reason);
      case Aborted _ -> of(Kind.ABORTED, 0, 0, reason);
      case Unavailable _ -> of(Kind.UNAVAILABLE, 0, 0, reason);
      case NoRoom lack -> of(Kind.NO_ROOM, 0, lack.lackingBytes(), reason);
      default -> {
        LoggerFactory.getLogger(Frame.class).error("a rank's work failed", cause);
        Errors.outlive(cause);
        yield of(Kind.UNAVAILABLE, 0, 0, "a rank " + Errors.describe(cause));
      }
    };
  }

  /** This reply, unless it stands for a {@link #failure}. */
  Frame orThrow() {
    return switch (kind) {
      case REFUSAL -> throw new Refusal(text);
      case ABORTED -> throw new Aborted(text);
      case UNAVAILABLE -> throw new Unavailable(text);
      case NO_ROOM -> throw new NoRoom(text, number);
      default -> this;
    };
  }
}
