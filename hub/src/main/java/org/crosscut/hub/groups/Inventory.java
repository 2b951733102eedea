package org.crosscut.hub.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import org.crosscut.base.Aborted;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;

/**
 * Who has which of a sample's files, and who can work on them.
 *
 * @param holders by file
 * @param hands by node, how many lots it can group at once
 * @param silent the nodes that have not answered
 */
record Inventory(
    String sample,
    Map<String, List<String>> holders,
    Map<String, Integer> hands,
    List<String> silent) {
  private static final Duration CALL_LIMIT = Duration.ofSeconds(5);
  private static final int FILES_A_READING = 32;

  /** One node's answer. */
  record Stock(List<String> files, int hands) {}

  /** {@code down} are not asked. */
  static Inventory take(Node node, String sample, List<String> down) {
    Map<String, CompletableFuture<byte[]>> calls = new TreeMap<>();
    List<String> silent = new ArrayList<>(down);
    node.members().stream()
        .map(NodeConfig.Member::name)
        .filter(name -> !down.contains(name))
        .forEach(name ->
            calls.put(
                name,
                node.rpc().call(name, GroupService.LIST, sample.getBytes(UTF_8), CALL_LIMIT)));
    Inventory all = new Inventory(sample, new HashMap<>(), new TreeMap<>(), silent);
    calls.forEach((name, call) -> {
      try {
        Stock stock = Json.read(call.join(), Stock.class);
        stock.files.forEach(
            file -> all.holders.computeIfAbsent(file, _ -> new ArrayList<>()).add(name));
        if (stock.hands > 0) all.hands.put(name, stock.hands);
      } catch (CompletionException _) {
        silent.add(name);
      }
    });
    return all;
  }

  boolean has(String file) {
    return holders.containsKey(file);
  }

  Depot.Reading reading(String file, int part) {
    return new Depot.Reading(sample, List.of(file), part, holders.getOrDefault(file, List.of()));
  }

  /**
   * @throws Aborted if no voter gives it
   */
  byte[] read(Node node, String file, int part) {
    if (!has(file)) throw new Aborted("no voter that answers has " + file);
    Depot.Reading reading = reading(file, part);
    return reading.parts(reading.ask(node)).getFirst();
  }

  private List<Stripes.Span> spans() {
    return holders.keySet().stream()
        .flatMap(Stripes.Span::of)
        .sorted(Comparator.comparingInt(Stripes.Span::first))
        .toList();
  }

  boolean hasAllRows(int accounts) {
    return spans().stream().mapToLong(span -> span.end() - span.first()).sum() == accounts;
  }

  /** That part of every stripe, in few calls. */
  List<Depot.Reading> stripes(int part) {
    Map<List<String>, List<String>> byHolders = new LinkedHashMap<>();
    spans()
        .forEach(span ->
            byHolders
                .computeIfAbsent(holders.get(span.file()), _ -> new ArrayList<>())
                .add(span.file()));
    List<Depot.Reading> readings = new ArrayList<>();
    byHolders.forEach((voters, files) -> {
      List<String> inTurn = new ArrayList<>(voters);
      Collections.rotate(inTurn, part);
      files.stream()
          .gather(Gatherers.windowFixed(FILES_A_READING))
          .forEach(some -> readings.add(new Depot.Reading(sample, some, part, inTurn)));
    });
    return readings;
  }
}
