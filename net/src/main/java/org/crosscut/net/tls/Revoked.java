package org.crosscut.net.tls;

/**
 * A node whose certificates, of whatever date, no longer count.
 *
 * @param authority the SHA-256 of their signer's public key. A site that gets a new authority may
 *     use the name again.
 */
public record Revoked(String authority, String node) {}
