package org.crosscut.webtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.keys.KeyWatch;

/** HTTP by hand, for what no client library would send or do. */
final class Wire {
  private static final int RECEIVE_BUFFER_BYTES = 4096;

  private Wire() {}

  static String request(String... lines) {
    return Stream.of(lines).collect(Collectors.joining("\r\n", "", "\r\nHost: localhost\r\n\r\n"));
  }

  /** The reply waits at the node until it is read. */
  static Socket send(Consortium cluster, String node, String requests) throws IOException {
    NodeConfig config = NodeConfig.read(cluster.cluster().folder().config(node));
    Socket socket = KeyWatch.load(config).siteContext().getSocketFactory().createSocket();
    socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    socket.setSoTimeout((int) Consortium.PATIENCE.toMillis());
    socket.connect(new InetSocketAddress(config.self().host(), config.self().httpPort()));
    socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
    return socket;
  }
}
