package org.crosscut.client.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where a site's voters are: as cluster.json lists them, and as the site last said. Thread-safe.
 */
final class VoterUrls {
  /** It only grows, since a request may be on its way to a node that is no longer listed. */
  private final Map<String, String> byName = new HashMap<>();

  private List<String> listed = List.of();
  private List<String> first = List.of();
  private List<String> learned = List.of();

  VoterUrls(ClusterFile.Site entry) {
    list(entry);
  }

  synchronized void list(ClusterFile.Site entry) {
    entry.nodes().forEach(node -> byName.put(node.name(), String.valueOf(node.url())));
    listed = entry.nodes().stream().map(ClusterFile.Node::name).toList();
  }

  /** Takes a reply's {@link org.crosscut.site.http.VoterList#HEADER}. */
  synchronized void learn(String header) {
    List<String> urls =
        Stream.of(header.split(" ", -1)).filter(url -> url.startsWith("https://")).toList();
    if (first.isEmpty()) first = urls;
    // A client that goes through a proxy keeps to it, until the voters change.
    if (listed.stream().map(this::of).anyMatch(urls::contains)
        || !learned.isEmpty()
        || !Set.copyOf(first).equals(Set.copyOf(urls))) {
      learned = urls;
    }
  }

  synchronized List<String> listed() {
    return listed;
  }

  /** The same, and then the others, which go by their URLs. */
  synchronized List<String> all() {
    List<String> known = listed.stream().map(this::of).toList();
    return Stream.concat(listed.stream(), learned.stream().filter(url -> !known.contains(url)))
        .toList();
  }

  synchronized String of(String node) {
    return byName.getOrDefault(node, node);
  }
}
