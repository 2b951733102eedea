package org.crosscut.lab.faults.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;
import tools.jackson.databind.JsonNode;

/**
 * A fault test's folder.
 *
 * <pre>
 * plan.json          the {@link Plan}
 * calls.jsonl        a {@link Call} a line, in the order that they ended
 * faults.jsonl       a {@link Fault} a line
 * faults.txt         more of them, as {@link NotedFaults} by whoever struck real hosts
 * replies/NAME       each distinct long reply, once; a call holds "@NAME"
 * clusterings/ID/    the export of each published round, with its sparsifier
 * </pre>
 */
public record History(Path folder, Plan plan, List<Call> calls, List<Fault> faults) {
  static final String PLAN = "plan.json";
  static final String CALLS = "calls.jsonl";
  static final String FAULTS = "faults.jsonl";
  static final String REPLIES = "replies";
  static final String STORED = "@";

  /** How long after a site's recovery the others may still take to find it. */
  private static final long RECONNECT_MILLIS = 3000;

  public static History read(Path folder) throws IOException {
    History logged =
        new History(
            folder,
            Folders.readJson(folder.resolve(PLAN), Plan.class),
            lines(folder.resolve(CALLS), Call.class),
            lines(folder.resolve(FAULTS), Fault.class));
    List<Fault> faults =
        Stream.concat(logged.faults.stream(), new NotedFaults(logged).read().stream()).toList();
    return new History(folder, logged.plan, logged.calls, faults);
  }

  /** Nodes are named SITE-NUMBER. */
  public static String siteOf(String node) {
    return node.replaceFirst("-\\d+$", "");
  }

  public static Path export(Path folder, long clustering) {
    return folder.resolve("clusterings").resolve(Long.toString(clustering));
  }

  public Stream<Call> calls(Call.Kind kind) {
    return calls.stream().filter(call -> call.kind() == kind);
  }

  /** The faults that were in force at some time in this span, or had only just healed. */
  public List<Fault> faultsNear(long fromMillis, long untilMillis) {
    return faults.stream()
        .filter(fault -> fault.overlaps(fromMillis - RECONNECT_MILLIS, untilMillis))
        .toList();
  }

  /** Whether such a fault at the site is among {@link #faultsNear} that span. */
  public boolean had(Fault.Kind kind, String site, long fromMillis, long untilMillis) {
    return faultsNear(fromMillis, untilMillis).stream()
        .anyMatch(fault -> fault.kind() == kind && fault.site().equals(site));
  }

  /** Whether the site is the hub or the standby. */
  public boolean isHub(String site) {
    return !plan.banks().contains(site);
  }

  /** Whether such a fault at either hub is among {@link #faultsNear} that span. */
  public boolean hadAtHub(Fault.Kind kind, long fromMillis, long untilMillis) {
    return faultsNear(fromMillis, untilMillis).stream()
        .anyMatch(fault -> fault.kind() == kind && isHub(fault.site()));
  }

  /**
   * Whether the fault takes away a site that rounds need for as long as it lasts. They do not need
   * a hub that stands by, and may go on without one that is being replaced.
   */
  public boolean isOutage(Fault fault) {
    String publisher =
        faults.stream()
            .filter(each ->
                each.kind() == Fault.Kind.PROMOTION && each.beganMillis() < fault.undoneMillis())
            .max(Comparator.comparingLong(Fault::beganMillis))
            .map(last -> last.undoneMillis() < fault.beganMillis() ? last.site() : "")
            .orElse(NodeConfig.HUB);
    return fault.kind().silencesSite()
        && (!isHub(fault.site())
            || fault.kind() == Fault.Kind.SPLIT_HUBS
            || fault.site().equals(publisher));
  }

  /** The answer to a {@link Call.Kind#STATUS}, if it got one. */
  public Optional<NodeStatus> status(Call call) {
    return call.succeeded()
        ? Optional.of(Json.MAPPER.readValue(text(call), NodeStatus.class))
        : Optional.empty();
  }

  public String text(Call call) {
    try {
      return call.reply().startsWith(STORED)
          ? Files.readString(
              folder.resolve(REPLIES).resolve(call.reply().substring(STORED.length())))
          : call.reply();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public JsonNode json(Call call) {
    return Json.MAPPER.readTree(text(call));
  }

  private static <T> List<T> lines(Path file, Class<T> type) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(line -> Json.MAPPER.readValue(line, type)).toList();
    }
  }
}
