/**
 * What one bank tells another about traces (docs/traces.md): {@link
 * org.crosscut.protocol.traces.Notice}s, in {@link org.crosscut.protocol.traces.Letter}s. The hub
 * has no part.
 */
package org.crosscut.protocol.traces;
