package org.crosscut.lab.faults.clients;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Workload;

/**
 * An analyst at one node, who reads the latest clustering in several ways, and recent ones by
 * number. At the hub it also asks how the last round ended.
 *
 * @param bank its number, or -1 at the hub
 */
record Reader(Caller caller, Workload workload, int bank, RoundDriver rounds) {
  private static final Duration PAUSE = Duration.ofMillis(300);
  private static final Duration STATUS_PAUSE = Duration.ofMillis(500);
  private static final String LATEST = "/v1/clusterings/latest";

  void readWhile(BooleanSupplier running) {
    while (running.getAsBoolean()) {
      int draw = caller.random().nextInt(bank < 0 ? 4 : 8);
      if (draw < 3) {
        caller.call(Call.Kind.READ_MANIFEST, 0, Request.get(LATEST));
      } else if (draw == 3) {
        caller.call(Call.Kind.READ_CLUSTERS, 0, Request.get(LATEST + "/clusters"));
        caller.call(Call.Kind.READ_CANDIDATES, 0, Request.get(LATEST + "/candidates"));
      } else if (draw == 4) {
        caller.call(Call.Kind.READ_LABELS, 0, Request.get(LATEST + "/labels"));
        caller.call(Call.Kind.READ_MEMBERS, 0, Request.get(LATEST + "/members"));
      } else {
        int account = workload.anyAccount(bank, caller.random());
        caller.call(
            Call.Kind.READ_ACCOUNT,
            account,
            Request.get(LATEST + "/accounts/" + workload.name(account)));
      }
      if (draw < 2) {
        readNumbered(rounds.recent(draw));
      }
      int ended = rounds.ended();
      if (bank < 0 && ended > 0) {
        caller.call(Call.Kind.RECALL_ROUND, ended, Request.get("/v1/rounds/" + ended));
      }
      Tasks.sleep(PAUSE);
    }
  }

  /** Asks for the node's status as a monitor would, on a thread of its own. */
  static void watchWhile(Caller caller, BooleanSupplier running) {
    while (running.getAsBoolean()) {
      caller.call(Call.Kind.STATUS, 0, Request.get("/v1/status"));
      Tasks.sleep(STATUS_PAUSE);
    }
  }

  private void readNumbered(int id) {
    if (id > 0) {
      caller.call(Call.Kind.READ_NUMBERED, id, Request.get("/v1/clusterings/" + id));
    }
  }
}
