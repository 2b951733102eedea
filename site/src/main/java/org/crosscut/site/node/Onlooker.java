package org.crosscut.site.node;

import org.crosscut.protocol.control.Outlook;

/** Watches a leader's rounds, and has no say in them. No method may block. */
public interface Onlooker {
  Onlooker NONE = new Onlooker() {};

  /** At the publishing hub, before each of the decider's steps. */
  default void see(Outlook outlook) {}
}
