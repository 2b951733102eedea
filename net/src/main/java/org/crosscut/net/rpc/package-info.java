/**
 * Calls between the nodes of one site, over mutual TLS.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.rpc.Rpc} serves handlers and makes calls.
 *   <li>{@link org.crosscut.net.rpc.Channel} is one pooled connection, used by one caller at a
 *       time.
 *   <li>{@link org.crosscut.net.rpc.BulkCall} keeps large calls within the callee's heap, by a
 *       {@code Throttle}.
 *   <li>{@code RpcHead} is the wire format.
 * </ul>
 */
package org.crosscut.net.rpc;
