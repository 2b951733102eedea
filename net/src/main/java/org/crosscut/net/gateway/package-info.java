/**
 * The one way out of a site.
 *
 * <p>Every voter keeps a {@code Session} open to every voter of every other site, so a new leader
 * needs no handshake: it says that it leads, and its peers turn to it.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.gateway.Gateway} is the entry point, and {@link
 *       org.crosscut.net.gateway.AttemptCourier} one attempt's view of it.
 *   <li>{@code Connector} dials and accepts. {@code Peer} picks a site's leader among its sessions.
 *   <li>{@code Mail} is what is on its way to and from one site, in an {@code Outbox}, an {@code
 *       Inbox} and {@code HeldBodies}. None of these does I/O.
 *   <li>{@code Packet} is the wire format.
 *   <li>{@link org.crosscut.net.gateway.Meter} counts bytes, and {@link
 *       org.crosscut.net.gateway.Capture} records them decrypted for an audit.
 * </ul>
 */
package org.crosscut.net.gateway;
