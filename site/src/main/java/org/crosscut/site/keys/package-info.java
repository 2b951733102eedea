/**
 * Checks a running node's keys. {@link org.crosscut.site.keys.KeyWatch} takes up renewed
 * certificates and reports why handshakes fail, {@code Expiries} gathers the workers' dates, and
 * {@link org.crosscut.site.keys.BankSecret} sees that a bank's voters hold one secret. {@link
 * org.crosscut.site.keys.Revocations} tells all nodes and sites which nodes are retired.
 */
package org.crosscut.site.keys;
