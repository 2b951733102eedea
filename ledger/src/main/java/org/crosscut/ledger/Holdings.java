package org.crosscut.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sender should know of a bank before it sends a file: the reply to {@code GET /v1/loads}.
 *
 * @param currency the first that any batch named, or ""
 * @param loads those that have transfers in the graph, or that such a one relies on; oldest first
 * @param oldKeys of the keys asked about, those that have saved a batch; null if none has and the
 *     bank has no key from release 0.2
 * @param basis changes with each batch that is saved with {@link Marks}
 * @param feeds null if no row was posted with a date or a code
 */
public record Holdings(
    String currency,
    List<Load> loads,
    @Nullable List<String> oldKeys,
    String basis,
    @Nullable List<Feed> feeds) {}
