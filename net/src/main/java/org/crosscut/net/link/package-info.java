/**
 * The wide-area network of a local cluster: a proxy that all traffic between sites passes through,
 * still encrypted. It counts that traffic independently of the nodes, and can slow or cut it.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.link.LinkProcess} is the server and {@link
 *       org.crosscut.net.link.LinkControl} its client; {@link org.crosscut.net.link.LinkRequest} is
 *       what they say.
 *   <li>{@code Link} is one direction between two sites, and a {@code Pump} moves one connection's
 *       bytes over it.
 *   <li>{@code Timeline} remembers when the bytes passed.
 * </ul>
 */
package org.crosscut.net.link;
