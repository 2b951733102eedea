/** Partitioned graphs and the bulk-synchronous layer that banks and hub share. */
package org.crosscut.graph;
