package org.crosscut.ledger;

import org.jspecify.annotations.Nullable;

/**
 * What a sender says about a batch, beside its text.
 *
 * @param currency of its amounts, for rows that name none; or ""
 * @param literalIds whether ids that look like placeholders, or damaged, are taken as they are
 * @param part where its rows belong in a larger load, if they do
 */
public record Terms(String currency, boolean literalIds, Load.@Nullable Part part) {
  public static final Terms NONE = new Terms("", false, null);
}
