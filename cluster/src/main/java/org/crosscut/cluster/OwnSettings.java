package org.crosscut.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Policy;
import org.jspecify.annotations.Nullable;

/**
 * The part of a node.json that its operator may edit. The file alone says what it is, and a command
 * changes only what its options name. The rest follows from the {@link Topology}.
 */
public record OwnSettings(
    String data,
    String keys,
    String bind,
    boolean audit,
    boolean capture,
    Policy policy,
    @Nullable String temporary) {

  public OwnSettings with(boolean audits, boolean captures, Policy other) {
    return new OwnSettings(data, keys, bind, audits, captures, other, temporary);
  }

  OwnSettings withChoicesOf(OwnSettings like) {
    return with(like.audit, like.capture, like.policy);
  }

  /** By node. One whose file is gone has its site's choices, if another's file tells them. */
  static Map<String, OwnSettings> in(ClusterFolder folder, ClusterFolder.Settings shared) {
    Map<String, OwnSettings> all = new LinkedHashMap<>();
    for (ClusterFile.Site site : ClusterFile.read(folder.path()).sites().values()) {
      List<String> nodes = site.all().map(ClusterFile.Node::name).toList();
      nodes.forEach(node -> read(folder, node).ifPresent(own -> all.put(node, own)));
      Optional<OwnSettings> first =
          nodes.stream().filter(all::containsKey).findFirst().map(all::get);
      for (String node : nodes) {
        first.ifPresent(like -> all.putIfAbsent(node, shared.of(node).withChoicesOf(like)));
      }
    }
    return all;
  }

  private static Optional<OwnSettings> read(ClusterFolder folder, String node) {
    if (Files.notExists(folder.config(node))) return Optional.empty();
    NodeConfig file = fileAt(folder.config(node));
    return Optional.of(
        new OwnSettings(
            file.data(),
            file.keys(),
            file.bind(),
            file.audit(),
            file.capture(),
            file.policy(),
            file.temporary()));
  }

  /** The whole file, with its paths still relative. */
  static NodeConfig fileAt(Path file) {
    try {
      return NodeConfig.readAsWritten(file);
    } catch (IllegalArgumentException e) {
      throw new Failure(e.getMessage() + ". Mend that file.", e);
    }
  }

  /** Sets what differs between the two, and leaves the rest. */
  static UnaryOperator<OwnSettings> change(ClusterSpec old, ClusterSpec wanted) {
    return own ->
        own.with(
            old.audit() == wanted.audit() ? own.audit : wanted.audit(),
            old.capture() == wanted.capture() ? own.capture : wanted.capture(),
            old.policy().equals(wanted.policy()) ? own.policy : wanted.policy());
  }
}
