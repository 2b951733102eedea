package org.crosscut.lab.scams;

import java.util.Locale;

/** How a chain of mules passes money on. All but the last three are quick. */
public enum Shape {
  /** Each mule pays one other. */
  LINE,
  /** Each pays up to eight, in uneven parts. */
  SPLIT,
  /** The parts of a split meet again at one collector. */
  MERGE,
  /** Other victims' money joins it at some mules. */
  POOLED,
  /** The same few mules serve many scams, and so have paid each other before. */
  REUSED,
  /** Most goes on, and a little is peeled off to another mule at each hop. */
  PEEL,
  /** Equal round parts just under a limit, several of which go to one payee. */
  SMURF,
  /** A tiny payment tests the next account. The mule then keeps a large cut, or adds its own. */
  SLOPPY,
  /** Some mules are small businesses, with large payments of their own. */
  FRONT,
  /** Mules wait about a day, split widely, and have paid half of their payees before. */
  SLOW,
  /** Mules pay modest amounts for days on end. */
  DRIP,
  /** An honest payment is reported, so every further alert is wrong. */
  FALSE_REPORT;

  public boolean isQuick() {
    return this != SLOW && this != DRIP && this != FALSE_REPORT;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
