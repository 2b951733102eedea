package org.crosscut.site.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosscut.net.gateway.Gateway;
import org.crosscut.net.tls.Credentials;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.control.SiteState;
import org.crosscut.protocol.members.Contact;
import org.crosscut.protocol.members.Membership;
import org.crosscut.site.NodeConfig;
import org.slf4j.LoggerFactory;

/**
 * The other sites as a node knows them: by its log and their own word where those say, and else as
 * configured.
 */
public final class Consortium {
  private final NodeConfig config;
  private final Credentials credentials;
  private final Membership configured;
  private final Whereabouts whereabouts;
  private volatile Membership members;
  private List<Whereabouts.Word> followed = List.of();

  Consortium(NodeConfig config, Credentials credentials) {
    this.config = config;
    this.credentials = credentials;
    this.configured = Membership.configured(config.banks());
    this.members = configured;
    this.whereabouts = new Whereabouts(Path.of(config.data(), "whereabouts"));
  }

  Whereabouts whereabouts() {
    return whereabouts;
  }

  public Membership members() {
    return members;
  }

  /** A follower may hear of a newcomer from its leader before it has applied the admission. */
  public String nameOf(int site) {
    if (HubSite.isHub(site)) return HubSite.at(site).siteName();
    Membership known = members;
    return site < known.banks().size() ? known.nameOf(site) : "a new bank";
  }

  /** The numbers of the sites that this one talks to. */
  public List<Integer> peers() {
    int own = config.siteNumber();
    return gateways().keySet().stream()
        .filter(site -> site != own && !(HubSite.isHub(site) && HubSite.isHub(own)))
        .toList();
  }

  /** Has the node trust and call the members of that state, and no others. */
  void follow(SiteState state, Gateway gateway) {
    if (!followed.equals(whereabouts.all())) {
      followed = whereabouts.all();
      gateway.seat(gateways());
    }
    Membership logged = state.membersOr(configured);
    if (Objects.equals(logged, members)) return;
    try {
      credentials.trust(logged);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    members = logged;
    gateway.seat(gateways());
    LoggerFactory.getLogger(Consortium.class).info("the members are {}", logged.names());
  }

  /** Each site's gateway addresses, by its number. A bank that has left knows of none. */
  Map<Integer, List<InetSocketAddress>> gateways() {
    Membership now = members;
    Map<Integer, List<InetSocketAddress>> sites = new TreeMap<>();
    if (config.hub().isEmpty() && !now.has(config.siteNumber())) return sites;
    for (int bank : now.numbers()) {
      sites.put(bank, gatewaysOf(bank));
    }
    sites.put(HubSite.HUB.site(), gatewaysOf(HubSite.HUB.site()));
    if (config.knowsStandby())
      sites.put(HubSite.STANDBY.site(), gatewaysOf(HubSite.STANDBY.site()));
    return sites;
  }

  /** Also of a bank that has left. Each call looks its host up afresh. */
  List<InetSocketAddress> gatewaysOf(int site) {
    Contact contact = HubSite.isHub(site) ? null : members.banks().get(site).contact();
    List<Contact.Address> listed =
        contact == null || config.gateways().containsKey(nameOf(site))
            ? configuredFor(nameOf(site))
            : contact.gateways();
    return whereabouts.of(site, listed).stream()
        .map(at -> InetSocketAddress.createUnresolved(at.host(), at.port()))
        .toList();
  }

  private List<Contact.Address> configuredFor(String site) {
    return config.gateways().getOrDefault(site, List.of()).stream()
        .map(at -> new Contact.Address(at.host(), at.port()))
        .toList();
  }
}
