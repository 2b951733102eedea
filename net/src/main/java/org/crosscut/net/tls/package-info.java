/**
 * Keys and certificates. Each site is its own certificate authority, and nothing signs for two.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.tls.KeyFolders} writes the keys of a cluster, or of one more node.
 *   <li>{@link org.crosscut.net.tls.Credentials} reads one node's folder and gives TLS contexts.
 *   <li>{@code Authority} signs certificates, and {@code Pem} is the file format.
 * </ul>
 */
package org.crosscut.net.tls;
