package org.crosscut.ledger;

import java.util.List;

/**
 * What a sender should know of a bank before it sends a file: the reply to {@code GET /v1/loads}.
 *
 * @param currency the first that any batch named, or ""
 * @param loads those that still have transfers in the graph, oldest first
 */
public record Holdings(String currency, List<Load> loads) {}
