package org.crosscut.bank.align;

import java.util.List;
import org.crosscut.base.Column;

/**
 * A bank's vertices in one round, and its lists of ghosts, as agreed with every peer.
 *
 * @param own by pseudonym, an id in {@code names}
 * @param ghosts by peer: the dictionary ids of the accounts paid there, in the peer's order
 * @param paidBy by peer, the ids that it pays; its list has them in order of pseudonym
 */
public record Alignment(Column own, Names names, List<Column> ghosts, List<Ids> paidBy) {}
