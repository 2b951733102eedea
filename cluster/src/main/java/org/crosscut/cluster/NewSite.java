package org.crosscut.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Folders;
import org.crosscut.site.NodeConfig;

/** What adding a bank to a folder and adding a standby have in common. */
final class NewSite {
  private NewSite() {}

  /**
   * No node has run on keys that cluster.json does not list, so it replaces any.
   *
   * @param banks all that have ever joined
   */
  static SiteTokens makeKeys(
      ClusterFolder folder, String site, Topology topology, List<String> banks) throws IOException {
    if (Files.exists(folder.authority(site))) Folders.delete(folder.authority(site));
    SiteTokens tokens = folder.makeSecrets(site, topology, banks);
    folder.noteListedBanks(site, banks);
    return tokens;
  }

  static ClusterFolder.Settings settingsOf(NodeConfig like) {
    Path data = Path.of(like.data());
    String root = data.endsWith(like.name()) ? String.valueOf(data.getParent()) : null;
    return new ClusterFolder.Settings(
        like.bind(), root, like.link(), like.audit(), like.capture(), like.policy());
  }
}
