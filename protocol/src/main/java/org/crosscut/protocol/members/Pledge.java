package org.crosscut.protocol.members;

/**
 * A bank's record that a clerk may be told to log a change. The change may then be in that log
 * alone, and would split the consortium if the clerk were removed unheard.
 *
 * @param bank the number of the one that is to join or leave
 */
public record Pledge(int clerk, int bank, boolean joins) {
  /** Whether these members have the clerk, and lack the change. */
  public boolean isOpen(Membership members) {
    return !members.hasLeft(clerk)
        && (joins ? bank >= members.banks().size() : !members.hasLeft(bank));
  }
}
