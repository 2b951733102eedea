package org.crosscut.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sender should know of a bank before it sends a file: the reply to {@code GET /v1/loads}.
 *
 * @param currency the first that any batch named, or ""
 * @param loads those that still have transfers in the graph, oldest first
 * @param oldKeys of the keys asked about, those that release 0.2 saved; null if the bank has no key
 *     from that release
 */
public record Holdings(String currency, List<Load> loads, @Nullable List<String> oldKeys) {}
