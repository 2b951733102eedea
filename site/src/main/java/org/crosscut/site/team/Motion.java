package org.crosscut.site.team;

/**
 * What a seat has done since its leader last asked. This is all that the watch on progress sees.
 */
public enum Motion {
  /** It has computed, or a message or an answer has come. */
  MOVING(""),
  /** It needs a message from another rank or site, whose own progress is watched. */
  WAITING(""),
  /** It needs the answer of a node that it can reach, so it would do no better elsewhere. */
  CALLING("has had no answer from the voters"),
  CUT_OFF("has been unable to reach its leader"),
  /** None of these, whatever the cause. */
  STUCK("has made no progress");

  final String complaint;

  Motion(String complaint) {
    this.complaint = complaint;
  }

  boolean sound() {
    return complaint.isEmpty();
  }
}
