package org.crosscut.site.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.KeyFolders;

/** The ends of one site's calls, on loopback. None knows another's address yet. */
final class LocalNodes implements AutoCloseable {
  private final List<Rpc> all = new ArrayList<>();

  LocalNodes(Path folder, String... names) throws IOException {
    List<KeyFolders.Node> nodes =
        List.of(names).stream()
            .map(name -> new KeyFolders.Node(name, List.of(), folder.resolve(name)))
            .toList();
    KeyFolders.create(List.of(new KeyFolders.Site("hub", folder.resolve("authority"), nodes)));
    for (String name : names) {
      InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      all.add(new Rpc(name, any, Map.of(), Credentials.load(folder.resolve(name), List.of())));
    }
  }

  Rpc get(String name) {
    return all.stream().filter(rpc -> rpc.self().equals(name)).findAny().orElseThrow();
  }

  @Override
  public void close() {
    all.forEach(Rpc::close);
  }
}
