package org.crosscut.lab.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.History;
import tools.jackson.databind.JsonNode;

/**
 * Checks that all which any site ever said of a round's number is of one round, with one result.
 */
record OneHubCheck(History history, Findings findings) {
  /** What was said, and in which reply. */
  private record Word(String said, Call call) {}

  void run() {
    Map<Long, Word> openers = new HashMap<>();
    Map<Long, Word> endings = new HashMap<>();
    Map<Long, Word> results = new HashMap<>();
    for (Call call : history.calls().stream().filter(Call::succeeded).toList()) {
      switch (call.kind()) {
        case ASK_ROUND -> agree(openers, id(call), "opened by " + call.site(), call);
        case POLL_ROUND, RECALL_ROUND -> {
          String state = history.json(call).path("state").asString();
          if (!state.equals("running")) agree(endings, id(call), state, call);
        }
        case READ_MANIFEST, READ_NUMBERED ->
            agree(results, id(call), result(history.json(call)), call);
        default -> {}
      }
      if (call.reads() && call.clustering() > 0)
        agree(endings, call.clustering(), "published", call);
    }
  }

  private long id(Call call) {
    return history.json(call).path("id").asLong();
  }

  /** The parts of a manifest that are alike at every site, and from the commit on. */
  private static String result(JsonNode manifest) {
    List<String> cuts =
        manifest.path("cuts").valueStream().map(cut -> cut.path("position").asString()).toList();
    return "asked for at %s, with %s vertices at %s"
        .formatted(
            manifest.path("requested_at").asString(), manifest.path("vertices").asString(), cuts);
  }

  private void agree(Map<Long, Word> words, long round, String said, Call call) {
    Word first = words.computeIfAbsent(round, _ -> new Word(said, call));
    findings.expect(
        Promise.ONE_HUB,
        first.said.equals(said),
        "round %d was %s, and then %s: %s and %s",
        round,
        first.said,
        said,
        first.call,
        call);
  }
}
