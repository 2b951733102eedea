/**
 * Writes one clustering's files.
 *
 * <p>{@link org.crosscut.client.export.Export} gathers the manifest, the labels and the cluster
 * table. {@code NamedSparsifier} adds the audit file, and {@code Copies} the forms for spreadsheets
 * and Parquet readers.
 */
package org.crosscut.client.export;
