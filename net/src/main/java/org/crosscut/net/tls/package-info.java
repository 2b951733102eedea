/**
 * Keys and certificates. Each site is its own certificate authority, and nothing signs for two.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.tls.KeyFolders} writes the keys of a cluster, a site or one node.
 *   <li>{@link org.crosscut.net.tls.Credentials} reads one node's folder and gives TLS contexts,
 *       which present an {@code Identity} through a {@code RenewableKey} and check peers by {@code
 *       Trust}. It also knows who is {@link org.crosscut.net.tls.Revoked}.
 *   <li>{@link org.crosscut.net.tls.Handshakes} remembers who was turned away, and why.
 *   <li>{@code Authority} signs certificates, and {@code Pem} is the file format.
 * </ul>
 */
package org.crosscut.net.tls;
