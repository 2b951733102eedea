package org.crosscut.bank.round.names;

import java.util.List;
import org.crosscut.ledger.Names;

/**
 * The names of some of the bank's own vertices.
 *
 * @param rows by slice, each name's row
 */
public record OwnNames(List<Names> slices, List<int[]> rows) {}
