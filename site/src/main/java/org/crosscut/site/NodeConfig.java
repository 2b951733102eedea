package org.crosscut.site;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.base.Weighting;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.Charter;
import org.crosscut.protocol.control.HubSite;
import org.crosscut.protocol.members.Membership;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/**
 * One node's configuration file: this record as JSON, version 1.
 *
 * @param site a bank's name, {@code hub} or {@code standby}
 * @param data this node's own folder; if relative, to the configuration file
 * @param keys the folder with its certificates, {@link Tokens} and, at a bank, {@link #SECRET_FILE}
 * @param bind the address to listen on
 * @param banks every bank that had joined when this site was made, in the order of their numbers.
 *     Later changes are in the log.
 * @param members this site's nodes, this one included
 * @param gateways for each other site, its voters' gateway addresses, which come before any with
 *     which a bank was admitted. There is a standby if it is listed here, and is no bank.
 * @param link the link process through which other sites are reached, on a local cluster
 * @param audit whether to keep what {@code export --audit} needs. That lets {@code verify} measure
 *     the whole sparsifier. It is off because the pseudonym maps that it keeps would undo the hub's
 *     pseudonyms; turn it on only with test data (journal/operating.md).
 * @param capture whether a voter writes all that crosses its links, decrypted, to {@code
 *     link.capture}. That shows a reviewer what leaves a site. It is off because the file holds
 *     account ids and round keys and is never trimmed; turn it on only with test data
 *     (journal/operating.md).
 * @param voting the voters when this file was written, if one has ever been added or removed. A
 *     later set in the log counts instead.
 * @param temporary a folder for the files of rounds, if they are not to share the log's disk. It
 *     may be relative, and several nodes may share it.
 */
public record NodeConfig(
    int version,
    String site,
    String name,
    String data,
    String keys,
    String bind,
    List<String> banks,
    List<Member> members,
    Map<String, List<Address>> gateways,
    @Nullable Address link,
    boolean audit,
    boolean capture,
    Policy policy,
    @Nullable VoterSet voting,
    @Nullable String temporary) {
  public static final int VERSION = 1;
  public static final String HUB = "hub";
  public static final String STANDBY = "standby";

  /** In the data folder: the replicated log. */
  public static final String LOG_FOLDER = "log";

  /** In the key folder: random bytes, the same on all of a bank's voters and known to no other. */
  public static final String SECRET_FILE = "bank.secret";

  /**
   * A node of this site. One that is not a voter only computes, and uses only its RPC port.
   *
   * @param machine any name for what the node runs on, where its host does not tell
   */
  @JsonIgnoreProperties("raft_port")
  public record Member(
      String name,
      String host,
      @Nullable String machine,
      boolean voter,
      int httpPort,
      int rpcPort,
      int gatewayPort) {
    /** The same for all nodes that share their cores and memory. */
    public String place() {
      return machine == null ? host : machine;
    }

    /** Where a voter answers HTTP. */
    public String url() {
      return "https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + httpPort;
    }

    public boolean sharesWith(Member other) {
      return place().equals(other.place());
    }
  }

  /** A host and port. */
  public record Address(String host, int port) {
    public InetSocketAddress socket() {
      return new InetSocketAddress(host, port);
    }
  }

  /**
   * What operators choose. All voters of a site must agree.
   *
   * @param keptClusterings how many published clusterings stay readable
   * @param weights at the hub, for rounds that name none: {@code amount}, {@code count} or {@code
   *     log}
   * @param window at a bank, how long a transfer stays, as an ISO-8601 duration such as P30D
   * @param schedule at the hub, the nightly round
   * @param largeRoundAccounts at the hub, the size from which a round has porters and patient
   *     elections. By default it is 20 million: below that the leader carries all in about a
   *     second, and the porters' handshakes would be wasted. Lower it if the hub's voters are weak,
   *     or to rehearse faults on a small graph (journal/porters.md).
   * @param takeoverAfter at both hubs, for how long a bank must lack the one that publishes before
   *     the other takes over: an ISO-8601 duration, of which zero means never. By default it is
   *     five minutes, which outlasts a restart of a whole site.
   * @param flows at a bank, whether it takes part in the search for flows, which finds laundering
   *     among accounts in ordinary use. A new cluster does. A file from before 0.5 does not say,
   *     which means no, since banks then tell each other scores of payments: turn it on once the
   *     bank accepts that (docs/flows.md, journal/flows.md).
   * @param traces at a bank, whether it takes part in traces, which follow stolen money from bank
   *     to bank. A new cluster does. A file from before 0.7 does not say, which means no, since the
   *     payee's bank then learns that a payment is suspect: turn it on once the bank accepts that
   *     (docs/traces.md, journal/traces.md). No is kept as absent, so that 0.6 can read the file.
   * @param tracesPerDay at a bank, how many traces its analysts may start in a day; 1,000 by
   *     default
   */
  public record Policy(
      int keptClusterings,
      Weighting weights,
      @Nullable String window,
      @Nullable Schedule schedule,
      @Nullable Long largeRoundAccounts,
      @Nullable String takeoverAfter,
      @Nullable Boolean flows,
      @Nullable Boolean traces,
      @Nullable Integer tracesPerDay) {
    private static final int TRACES_A_DAY = 1000;
    private static final Duration TAKEOVER_AFTER = Duration.ofMinutes(5);
    private static final long LARGE_ROUND_ACCOUNTS = 20_000_000;

    public static final Policy DEFAULT = new Policy(7, Weighting.AMOUNT, null, null);

    public Policy(
        int keptClusterings,
        Weighting weights,
        @Nullable String window,
        @Nullable Schedule schedule) {
      this(keptClusterings, weights, window, schedule, null, null, true, true, null);
    }

    /** {@link Long#MAX_VALUE} for never. */
    public long takeoverMillis() {
      Duration after = takeoverAfter == null ? TAKEOVER_AFTER : Duration.parse(takeoverAfter);
      return after.isZero() ? Long.MAX_VALUE : after.toMillis();
    }

    public boolean searchesFlows() {
      return Boolean.TRUE.equals(flows);
    }

    public boolean followsTraces() {
      return traces != null;
    }

    public int traceQuota() {
      return Objects.requireNonNullElse(tracesPerDay, TRACES_A_DAY);
    }

    public boolean callsLarge(long accounts) {
      return accounts >= Objects.requireNonNullElse(largeRoundAccounts, LARGE_ROUND_ACCOUNTS);
    }

    /** The window in days, or 0 for none. */
    public int windowDays() {
      return window == null ? 0 : Math.toIntExact(Duration.parse(window).toDays());
    }

    public Policy {
      flows = Boolean.TRUE.equals(flows);
      traces = Boolean.TRUE.equals(traces) ? true : null;
      if (tracesPerDay != null && tracesPerDay < 0) {
        throw new IllegalArgumentException("traces_per_day cannot be negative");
      }
      if (window != null && !window.matches("P[1-9]\\d{0,4}D")) {
        throw new IllegalArgumentException(
            "window must be whole days, such as P30D, got " + window);
      }
      if (largeRoundAccounts != null && largeRoundAccounts < 1) {
        throw new IllegalArgumentException("large_round_accounts must be at least 1");
      }
      if (takeoverAfter != null
          && !takeoverAfter.matches("PT(?=\\d)(\\d{1,6}H)?(\\d{1,6}M)?(\\d{1,6}S)?")) {
        throw new IllegalArgumentException(
            "takeover_after must be hours, minutes and whole seconds, such as PT5M, got "
                + takeoverAfter);
      }
      if (keptClusterings < 1) {
        throw new IllegalArgumentException("kept_clusterings must be at least 1");
      }
    }
  }

  /**
   * A round each day, asked for again if it is refused.
   *
   * @param at the local time, such as 02:30
   * @param zone such as Europe/Amsterdam
   * @param retryAfter an ISO-8601 duration such as PT10M
   */
  public record Schedule(String at, String zone, int k, String retryAfter) {}

  public NodeConfig {
    if (version != VERSION) {
      throw new IllegalArgumentException("expected version " + VERSION + ", found " + version);
    }
    if (!site.equals(HUB) && !site.equals(STANDBY) && !banks.contains(site)) {
      throw new IllegalArgumentException(
          "site " + site + " is neither hub, standby nor one of " + banks);
    }
    if (members.stream().noneMatch(member -> member.name.equals(name))) {
      throw new IllegalArgumentException("node " + name + " is not among the members");
    }
  }

  public NodeConfig withMembers(List<Member> all, @Nullable VoterSet voters) {
    return new NodeConfig(
        version, site, name, data, keys, bind, banks, all, gateways, link, audit, capture, policy,
        voters, temporary);
  }

  /** Reads the file, and makes its folders absolute. */
  public static NodeConfig read(Path file) {
    NodeConfig read = readAsWritten(file);
    Path beside = file.toAbsolutePath();
    return new NodeConfig(
        read.version,
        read.site,
        read.name,
        beside.resolveSibling(read.data).normalize().toString(),
        beside.resolveSibling(read.keys).normalize().toString(),
        read.bind,
        read.banks,
        read.members,
        read.gateways,
        read.link,
        read.audit,
        read.capture,
        read.policy,
        read.voting,
        read.temporary == null
            ? null
            : beside.resolveSibling(read.temporary).normalize().toString());
  }

  /** People edit the file, so a misspelled or misplaced setting is refused and not passed over. */
  public static NodeConfig readAsWritten(Path file) {
    try {
      return Json.MAPPER
          .readerFor(NodeConfig.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(Files.readAllBytes(file));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the configuration " + file, e);
    } catch (UnrecognizedPropertyException e) {
      throw new IllegalArgumentException(
          "%s: \"%s\" is no setting, or is in the wrong place".formatted(file, e.getPropertyName()),
          e);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + ": " + e.getOriginalMessage(), e);
    }
  }

  /** This node's own folder for what no round's end outlives. */
  public Path temporaryFolder() {
    return temporary == null ? Path.of(data) : Path.of(temporary, name);
  }

  public Member self() {
    return members.stream().filter(member -> member.name.equals(name)).findFirst().orElseThrow();
  }

  /** Those that this file lists. A running node goes by {@code Node.voters()}. */
  public List<Member> listedVoters() {
    return members.stream().filter(Member::voter).toList();
  }

  /** The set that this node goes by until it knows a later one. */
  public VoterSet voterSet() {
    return voting != null
        ? voting
        : VoterSet.first(listedVoters().stream().map(Member::name).toList());
  }

  /** Which hub this site is, unless it is a bank. */
  public Optional<HubSite> hub() {
    return banks.contains(site)
        ? Optional.empty()
        : Optional.of(site.equals(HUB) ? HubSite.HUB : HubSite.STANDBY);
  }

  /** The names of the configured sites, in the order of their certificates. */
  public List<String> sites() {
    Stream<String> hubs = knowsStandby() ? Stream.of(HUB, STANDBY) : Stream.of(HUB);
    return Stream.concat(banks.stream(), hubs).toList();
  }

  public boolean knowsStandby() {
    return !banks.contains(STANDBY) && (site.equals(STANDBY) || gateways.containsKey(STANDBY));
  }

  /** Its number on the links, which at a bank is its permanent number. */
  public int siteNumber() {
    return hub().map(HubSite::site).orElseGet(() -> banks.indexOf(site));
  }

  /** What this site's leader goes by in rounds. */
  public Charter charter() {
    return new Charter(
        Membership.configured(banks),
        siteNumber(),
        knowsStandby(),
        policy.keptClusterings(),
        policy.takeoverMillis());
  }
}
