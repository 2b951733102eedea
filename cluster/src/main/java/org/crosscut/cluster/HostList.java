package org.crosscut.cluster;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.protocol.members.Contact;
import org.crosscut.site.NodeConfig;

/**
 * A list of real hosts, one node a line.
 *
 * <pre>
 * Line = [site (space | tab | ",")+ host | "joined:"] ["#" comment]
 * </pre>
 *
 * <p>The site {@code hub} is the hub, and {@code standby} a second one. Banks take the order in
 * which they first appear. A site's first lines are its voters. A host may appear more than once.
 * The sites after {@code joined:} get their ports last, so they move no other site's.
 */
public final class HostList {
  private static final String JOINED = "joined:";

  private HostList() {}

  /**
   * @param voters a site with fewer hosts gets the largest odd number that it can fill
   * @param firstPort that of the first node on each host
   */
  public static Topology parse(List<String> lines, int voters, int firstPort) {
    int wanted = new ClusterSpec.Size(voters, 0).voters();
    Map<String, List<String>> hosts = hostsBySite(lines);
    List<String> later = new ArrayList<>(hosts.keySet());
    later.removeAll(
        hostsBySite(lines.stream().takeWhile(line -> !bare(line).equals(JOINED)).toList())
            .keySet());
    List<String> hub = hosts.remove(NodeConfig.HUB);
    if (hub == null) {
      throw new Failure("the list has no line for the hub, such as \"hub host1.example\".");
    }
    List<String> standby = hosts.remove(NodeConfig.STANDBY);
    List<String> banks = List.copyOf(hosts.keySet());
    Topology.checkBanks(banks);
    hosts.put(NodeConfig.HUB, hub);
    if (standby != null) {
      Topology.checkStandby(banks);
      hosts.put(NodeConfig.STANDBY, standby);
    }
    later.forEach(site -> hosts.put(site, hosts.remove(site)));
    Map<String, Topology.Placement> placements = new LinkedHashMap<>();
    hosts.forEach((site, own) -> {
      int voting = own.size() >= wanted ? wanted : (own.size() - 1) | 1;
      placements.put(site, new Topology.Placement(own, voting, false));
    });
    return Topology.of(placements, firstPort);
  }

  private static String bare(String line) {
    return line.replaceFirst("#.*", "").strip();
  }

  static void checkHost(String host) {
    if (!Contact.isHost(host)) {
      throw new Failure("\"" + host + "\" is not a host name or address.");
    }
  }

  private static Map<String, List<String>> hostsBySite(List<String> lines) {
    Map<String, List<String>> hosts = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = bare(lines.get(index));
      if (line.isEmpty() || line.equals(JOINED)) {
        continue;
      }
      String[] words = line.split("[\\s,]+", -1);
      if (words.length != 2 || !Contact.isHost(words[1])) {
        throw new Failure(
            "line %d of the list is \"%s\", but should be a site and then a host name or address."
                .formatted(index + 1, line));
      }
      hosts.computeIfAbsent(words[0], _ -> new ArrayList<>()).add(words[1]);
    }
    return hosts;
  }
}
