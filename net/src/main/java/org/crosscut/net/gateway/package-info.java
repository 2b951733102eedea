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
 *       They cross in {@code Shorthand}.
 *   <li>{@code Mail} is a round's messages to and from one site, with their bodies in a {@code
 *       Spool} on disk. The {@code Outbox} cuts them into chunks, the {@code Assembler} joins
 *       those, and ranks read them from the {@code Inbox}.
 *   <li>In a large round each of the hub's followers is a {@code Porter}. A bank feeds it through
 *       {@code PorterLane}s, and notes the {@code Detours}. A rank fetches by {@link
 *       org.crosscut.net.gateway.Ticket}.
 *   <li>{@code Allowance} holds messages back until the site has logged their bytes, and once the
 *       round's bound is near.
 *   <li>{@code Packet} is the wire format.
 *   <li>{@link org.crosscut.net.gateway.Meter} counts bytes, and {@link
 *       org.crosscut.net.gateway.Capture} records them decrypted for an audit.
 * </ul>
 */
package org.crosscut.net.gateway;
