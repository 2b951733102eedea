/**
 * A bank's part in scoring ring candidates, over its team. {@link org.crosscut.bank.rings.Tallies}
 * sums raw edges for the hub.
 */
package org.crosscut.bank.rings;
