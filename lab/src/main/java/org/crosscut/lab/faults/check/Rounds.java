package org.crosscut.lab.faults.check;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.client.Folders;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;
import org.crosscut.protocol.Manifest;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What the hub said about each round, and the manifests that were exported. */
final class Rounds {
  /** One answer to a poll. */
  record Sighting(Call call, String state, String stage, String reason) {
    boolean running() {
      return state.equals("running");
    }
  }

  /**
   * One round.
   *
   * @param askedMillis no later than its request was sent
   * @param begunMillis no earlier than the hub accepted it
   * @param manifest as exported, if it was
   */
  record Round(
      int id,
      long askedMillis,
      long begunMillis,
      List<Sighting> sightings,
      @Nullable Manifest manifest) {
    Sighting last() {
      return sightings.getLast();
    }

    boolean published() {
      return last().state.equals("published");
    }

    boolean refused() {
      return last().state.equals("refused");
    }

    /** Whether a new hub knows of it only from the banks, which may have served it. */
    boolean forgotten() {
      return refused() && last().reason.contains("data was lost");
    }

    /** No earlier than it ended. */
    long endedMillis() {
      return last().running() ? Long.MAX_VALUE : last().call.answeredMillis();
    }
  }

  private final NavigableMap<Long, Round> byId = new TreeMap<>();

  Rounds(History history) {
    Map<Integer, List<Call>> polls =
        history
            .calls(Call.Kind.POLL_ROUND)
            .filter(Call::succeeded)
            .collect(Collectors.groupingBy(Call::subject, TreeMap::new, Collectors.toList()));
    List<Call> asks = history.calls(Call.Kind.ASK_ROUND).toList();
    polls.forEach((id, all) -> {
      // Only one client asks, and only once the round before is over or the hub denies it.
      long since = byId.isEmpty() ? 0 : byId.lastEntry().getValue().endedMillis();

      Optional<Call> accepted =
          asks.stream()
              .filter(ask -> ask.succeeded() && history.json(ask).path("id").asInt() == id)
              .filter(ask -> ask.answeredMillis() <= all.getLast().sentMillis())
              .findFirst();
      // After a denial, the round before may be seen to end only after the last request.
      long lastAsked =
          asks.stream()
              .mapToLong(Call::sentMillis)
              .filter(sent -> sent <= all.getFirst().answeredMillis())
              .max()
              .orElse(since);
      long askedMillis = accepted.map(Call::sentMillis).orElse(Math.min(since, lastAsked));
      List<Call> calls = all.stream().filter(poll -> poll.sentMillis() >= askedMillis).toList();
      Path file = History.export(history.folder(), id).resolve("clustering.json");
      byId.put(
          (long) id,
          new Round(
              id,
              askedMillis,
              accepted.orElse(calls.getFirst()).answeredMillis(),
              calls.stream().map(call -> sighting(call, history.json(call))).toList(),
              Files.exists(file) ? Folders.readJson(file, Manifest.class) : null));
    });
  }

  private static Sighting sighting(Call call, JsonNode reply) {
    return new Sighting(
        call,
        reply.path("state").asString(),
        reply.path("stage").asString(""),
        reply.path("reason").asString(""));
  }

  Collection<Round> all() {
    return byId.values();
  }

  Optional<Round> find(long id) {
    return Optional.ofNullable(byId.get(id));
  }

  /** In ascending order. */
  Collection<Round> after(long id) {
    return byId.tailMap(id, false).values();
  }

  List<Manifest> manifests() {
    return all().stream().flatMap(round -> Stream.ofNullable(round.manifest)).toList();
  }
}
