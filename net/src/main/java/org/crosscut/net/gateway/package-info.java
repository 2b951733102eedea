/**
 * The one way out of a site.
 *
 * <p>Each site's leader keeps a {@code Session} open to every other's, and a call ringing at each
 * voter that may succeed it.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.gateway.Gateway} is the entry point, and {@link
 *       org.crosscut.net.gateway.AttemptCourier} one attempt's view of it.
 *   <li>{@code Connector} dials and accepts, while its {@code Door} is open. {@code Peer} picks a
 *       site's leader among its sessions.
 *   <li>A session has a lane for signals, and each {@code BulkLane} repeats them while it is busy.
 *   <li>{@code Mail} is what is on its way to and from one site, in an {@code Outbox}, an {@code
 *       Inbox} and {@code HeldBodies}. None of these does I/O.
 *   <li>{@code Packet} is the wire format.
 *   <li>{@link org.crosscut.net.gateway.Meter} counts bytes, and {@link
 *       org.crosscut.net.gateway.Capture} records them decrypted for an audit.
 * </ul>
 */
package org.crosscut.net.gateway;
