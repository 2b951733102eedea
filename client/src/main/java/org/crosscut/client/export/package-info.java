/**
 * Writes one clustering's files.
 *
 * <p>{@link org.crosscut.client.export.Export} gathers the manifest, the banks' accounts and the
 * hub's {@code PagedTable}s. {@code NamedSparsifier} adds the audit file, and {@code Copies} the
 * forms for spreadsheets and Parquet readers.
 */
package org.crosscut.client.export;
