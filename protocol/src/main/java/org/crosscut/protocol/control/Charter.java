package org.crosscut.protocol.control;

import java.util.List;

/**
 * What a decider needs of its site's configuration.
 *
 * @param site its own number on the links
 * @param standby whether there is a second hub. Only banks go by this, and tell the hub.
 * @param takeoverMillis for how long a bank must lack the publishing hub before the other takes
 *     over, or {@link Long#MAX_VALUE}
 */
public record Charter(
    List<String> banks, int site, boolean standby, int keptClusterings, long takeoverMillis) {
  int siteOf(HubSite hub) {
    return hub.site(banks.size());
  }

  /** Which hub this is, if it is no bank. */
  HubSite hub() {
    return HubSite.at(site, banks.size());
  }
}
