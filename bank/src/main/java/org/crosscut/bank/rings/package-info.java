/**
 * A bank's part in scoring ring candidates, over its team. {@link org.crosscut.bank.rings.Tallies}
 * sums raw edges for the hub, and finds the pairs among the bank's own members in its {@link
 * org.crosscut.bank.rings.Payments}. Those stay at the bank.
 */
package org.crosscut.bank.rings;
