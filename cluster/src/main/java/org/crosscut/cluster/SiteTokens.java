package org.crosscut.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.site.Tokens;
import org.crosscut.site.Tokens.Grant;
import org.crosscut.site.Tokens.Role;

/**
 * A site's tokens in the clear: the operator's, which has every role, and one for each single role.
 * Nodes get only their hashes.
 */
public record SiteTokens(String operator, Map<String, String> byRole) {
  public static final String OPERATOR = "operator";

  /** What a folder lists for a site that is not its own. */
  static final SiteTokens NONE = new SiteTokens("", Map.of());

  static SiteTokens of(ClusterFile.Site site) {
    return new SiteTokens(site.token(), site.roleTokens());
  }

  static SiteTokens create(List<Path> keyFolders) {
    SiteTokens tokens = new SiteTokens(Tokens.draw(), new LinkedHashMap<>());
    List<Grant> grants = new ArrayList<>(List.of(grant(OPERATOR, tokens.operator)));
    for (Role role : Role.values()) {
      String name = role.name().toLowerCase(Locale.ROOT);
      String token = Tokens.draw();
      tokens.byRole.put(name, token);
      grants.add(grant(name, token));
    }
    keyFolders.forEach(Tokens.of(grants)::write);
    return tokens;
  }

  /**
   * Replaces one token in the voters' key folders and then in cluster.json.
   *
   * @param name {@link #OPERATOR}, or a role in lower case
   * @param grace how long earlier tokens of this name still work, at most
   * @return the new token
   */
  public static String rotate(ClusterFolder folder, String site, String name, Duration grace) {
    ClusterFile.Site before = ClusterFile.read(folder.path()).site(site);
    if (before.token().isBlank()) {
      throw new Failure("%s holds no token of %s to replace.".formatted(folder.path(), site));
    }
    if (!name.equals(OPERATOR) && !before.roleTokens().containsKey(name)) {
      throw new Failure(
          "the role must be %s or %s, got %s."
              .formatted(String.join(", ", before.roleTokens().keySet()), OPERATOR, name));
    }
    String token = Tokens.draw();
    folder.locked(() -> {
      ClusterFile file = ClusterFile.read(folder.path());
      ClusterFile.Site old = file.site(site);
      for (ClusterFile.Node voter : old.nodes()) {
        Path keys = folder.keys(voter.name());
        replace(Tokens.read(keys), grant(name, token), grace).write(keys);
      }
      Map<String, String> byRole = new LinkedHashMap<>(old.roleTokens());
      byRole.replace(name, token);
      String operator = name.equals(OPERATOR) ? token : old.token();
      var changed = new ClusterFile.Site(old.ca(), operator, byRole, old.nodes(), old.workers());
      file.withSite(site, changed).write(folder.path());
    });
    return token;
  }

  private static Tokens replace(Tokens tokens, Grant fresh, Duration grace) {
    Instant now = Instant.now();
    List<Grant> grants = new ArrayList<>();
    for (Grant grant : tokens.grants()) {
      Instant end = grant.expiresAt();
      if (grant.name().equals(fresh.name()) && (end == null || end.isAfter(now.plus(grace)))) {
        end = now.plus(grace);
      }
      if (end == null || end.isAfter(now)) {
        grants.add(new Grant(grant.name(), grant.sha256(), grant.roles(), end));
      }
    }
    grants.add(fresh);
    return Tokens.of(grants);
  }

  private static Grant grant(String name, String token) {
    Set<Role> roles =
        name.equals(OPERATOR)
            ? EnumSet.allOf(Role.class)
            : EnumSet.of(Role.valueOf(name.toUpperCase(Locale.ROOT)));
    return Grant.of(name, token, roles);
  }
}
