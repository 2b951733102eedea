/**
 * What talks to a running cluster. {@code input} reads transfer files, and {@code ingest} sends
 * them. {@code http} calls the sites, with retries and failover. {@code export} writes a
 * clustering's files.
 */
package org.crosscut.client;
