/** A bank's transfers: intake, accounts, summed segments, cuts and published labels. */
package org.crosscut.ledger;
