package org.crosscut.site.node;

import org.crosscut.protocol.control.Outlook;
import org.crosscut.protocol.control.Signal;

/** Watches a leader's rounds, and has no say in them. No method may block. */
public interface Onlooker {
  Onlooker NONE = new Onlooker() {};

  /** At the publishing hub, before each of the decider's steps. */
  default void see(Outlook outlook) {}

  /** As it arrives, and before any later signal is heard. */
  default void hear(int site, Signal.Timed message, long atMillis) {}
}
