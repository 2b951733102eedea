/**
 * The socket plumbing that calls, the mesh, the gateway and the link process share.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.socket.Connection} is length-prefixed frames over mutual TLS.
 *   <li>{@link org.crosscut.net.socket.RawSocket} is the TCP socket below it, which counts bytes.
 *   <li>{@link org.crosscut.net.socket.Listener} accepts sockets, and {@link
 *       org.crosscut.net.socket.Threads} runs the blocking loops.
 * </ul>
 */
package org.crosscut.net.socket;
