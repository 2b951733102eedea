package org.crosscut.ledger;

import java.util.List;

/**
 * What a sender should know of a bank before it sends a file: the reply to {@code GET /v1/loads}.
 *
 * @param currency the first that any batch named, or ""
 * @param basis changes with each batch of a file that is saved; see {@link FileLoad}
 * @param rows how many it has ever saved or corrected
 * @param loads its streams, and then its newest files; each oldest first
 */
public record Holdings(String currency, String basis, long rows, List<Load> loads) {}
