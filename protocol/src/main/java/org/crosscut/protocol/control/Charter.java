package org.crosscut.protocol.control;

import org.crosscut.protocol.members.Membership;

/**
 * What a decider needs of its site's configuration.
 *
 * @param configured the members, until the site has logged a change
 * @param site its own number on the links
 * @param standby whether there is a second hub. Only banks go by this, and tell the hub.
 * @param takeoverMillis for how long a bank must lack the publishing hub before the other takes
 *     over, or {@link Long#MAX_VALUE}
 */
public record Charter(
    Membership configured, int site, boolean standby, int keptClusterings, long takeoverMillis) {
  /** Which hub this is, if it is no bank. */
  HubSite hub() {
    return HubSite.at(site);
  }
}
