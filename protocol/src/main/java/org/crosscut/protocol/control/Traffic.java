package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A round's bytes, session by session. Both ends count a session from the round's start and the
 * larger count is taken, so either end alone is enough. Counts only grow, so they may be passed on
 * and merged in any order, any number of times. A site also vouches for a figure that covers the
 * sessions that both ends have forgotten, which stands as a flow from it to itself.
 */
public record Traffic(List<Flow> flows) {
  public static final Traffic NONE = new Traffic(List.of());

  /** No real session has a negative number. */
  private static final int TRACES = -1;

  /**
   * The bytes of one session between two gateways.
   *
   * @param session tells it from the others between the same sites
   * @param there from the site {@code low} to the site {@code high}
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Flow(int session, int low, int high, long there, long back) {
    /** A session as one of its ends sees it. */
    public static Flow at(int site, int peer, int session, long sent, long received) {
      return site < peer
          ? new Flow(session, site, peer, sent, received)
          : new Flow(session, peer, site, received, sent);
    }

    /** What a bank's traces sent between the last round and this one, to whichever banks. */
    public static Flow ofTraces(int bank, long bytes) {
      return new Flow(TRACES, bank, HubSite.HUB.site(), bytes, 0);
    }

    private Flow larger(Flow other) {
      return new Flow(session, low, high, Math.max(there, other.there), Math.max(back, other.back));
    }
  }

  /** What logs held before sessions were told apart: a tenure's bytes to each site. */
  record Reading(int site, long tenure, Map<String, List<Long>> counts) {}

  @JsonCreator
  static Traffic read(
      @JsonProperty("flows") @Nullable List<Flow> flows,
      @JsonProperty("readings") @Nullable List<Reading> readings) {
    List<Flow> all = new ArrayList<>(flows == null ? List.of() : flows);
    for (Reading old : readings == null ? List.<Reading>of() : readings) {
      List<Long> sent = old.counts.getOrDefault("sent", List.of());
      for (int peer = 0; peer < sent.size(); peer++) {
        all.add(Flow.at(old.site, peer, Long.hashCode(old.tenure), sent.get(peer), 0));
      }
    }
    return new Traffic(List.copyOf(all));
  }

  static Traffic atLeast(int site, long bytes) {
    return new Traffic(List.of(new Flow(0, site, site, bytes, 0)));
  }

  Traffic with(Traffic other) {
    Map<List<Integer>, Flow> merged = new LinkedHashMap<>();
    Stream.concat(flows.stream(), other.flows.stream())
        .forEach(
            flow -> merged.merge(List.of(flow.session, flow.low, flow.high), flow, Flow::larger));
    return new Traffic(List.copyOf(merged.values()));
  }

  /** The sessions of a hub. */
  Traffic to(int hub) {
    return new Traffic(flows.stream().filter(flow -> flow.high == hub).toList());
  }

  long ofTraces() {
    return flows.stream().filter(flow -> flow.session == TRACES).mapToLong(Flow::there).sum();
  }

  long sentBy(int site) {
    return sentBySite()[site];
  }

  /** By a site's number on the links. */
  long[] sentBySite() {
    long[] sent = new long[HubSite.SITES];
    for (Flow flow : flows) {
      if (flow.low == flow.high) continue;
      sent[flow.low] += flow.there;
      sent[flow.high] += flow.back;
    }
    for (Flow flow : flows) {
      if (flow.low == flow.high) sent[flow.low] = Math.max(sent[flow.low], flow.there);
    }
    return sent;
  }

  public long total() {
    return LongStream.of(sentBySite()).sum();
  }
}
