/**
 * Where a round's time went. Each site sums its machines up in a {@link
 * org.crosscut.protocol.timeline.Sheet}, and the hub makes one {@link
 * org.crosscut.protocol.timeline.Timeline} of them. Stages are known only by the names that ranks
 * give them, and may repeat and overlap.
 */
package org.crosscut.protocol.timeline;
