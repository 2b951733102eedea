package org.crosscut.hub.timeline;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubState;
import org.crosscut.protocol.control.Outlook;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Onlooker;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** Tells each site's stage in the running round, and who is waited for. Any voter may be asked. */
public final class Lookout implements Onlooker {
  private static final String VIEW = "hub.sites";

  /** A round's standing is answered without its sites sooner than late. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private static final int MOST_STAGE_CHARS = 40;

  /**
   * One site.
   *
   * @param seconds in this stage
   * @param silentSeconds if its heartbeat is overdue
   */
  public record Site(String stage, double seconds, @Nullable Double silentSeconds) {}

  /** The sites of a round, by name. */
  public record View(long round, Map<String, Site> sites, List<String> waitingFor) {
    static final View NONE = new View(0, Map.of(), List.of());
  }

  private final Voter<HubState, ?, ?> voter;
  private final Map<Integer, Long> sinceMillis = new HashMap<>();
  private @Nullable Outlook seen;

  public Lookout(Voter<HubState, ?, ?> voter) {
    this.voter = voter;
    voter.node().rpc().handle(VIEW, (_, _) -> Json.write(own()));
  }

  @Override
  public synchronized void see(Outlook outlook) {
    Outlook before = seen;
    outlook
        .sites()
        .forEach((number, site) -> {
          Outlook.Site was =
              before != null && before.round() == outlook.round()
                  ? before.sites().get(number)
                  : null;
          if (was == null || !was.stage().equals(site.stage())) {
            sinceMillis.put(number, Node.monotonicMillis());
          }
        });
    seen = outlook;
  }

  /** Empty while there is no leader to tell, or it is of an earlier release. */
  public Optional<View> view(long round) {
    Optional<View> view =
        voter.tenure().isPresent() ? Optional.of(own()) : voter.log().leader().map(this::ask);
    return view.filter(told -> told.round == round);
  }

  private View ask(String leader) {
    return voter
        .node()
        .rpc()
        .call(leader, VIEW, new byte[0], PATIENCE)
        .thenApply(reply -> Json.read(reply, View.class))
        .exceptionally(_ -> View.NONE)
        .join();
  }

  private synchronized View own() {
    Outlook outlook = seen;
    if (outlook == null || voter.tenure().isEmpty()) return View.NONE;
    long nowMillis = Node.monotonicMillis();
    Map<String, Site> sites = new LinkedHashMap<>();
    List<String> awaited = new ArrayList<>();
    outlook
        .sites()
        .forEach((number, site) -> {
          String name = voter.node().consortium().nameOf(number);
          sites.put(
              name,
              new Site(
                  plain(site.stage()),
                  (nowMillis - sinceMillis.getOrDefault(number, nowMillis)) / 1000.0,
                  site.silentMillis() > 0 ? site.silentMillis() / 1000.0 : null));
          if (site.awaited()) awaited.add(name);
        });
    return new View(outlook.round(), sites, awaited);
  }

  /** Another site's words end up on terminals. */
  static String plain(String text) {
    return text.substring(0, Math.min(text.length(), MOST_STAGE_CHARS))
        .replaceAll("\\P{Print}", "?");
  }
}
