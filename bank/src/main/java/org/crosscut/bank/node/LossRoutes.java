package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.crosscut.base.Unavailable;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Call;
import org.crosscut.site.node.Voter;

/** Tells operators that the bank's log is an old copy, and takes their word to go on. */
final class LossRoutes {
  private LossRoutes() {}

  static void add(Api api, Voter<BankState, ?, ?> voter, BankRole role) {
    voter
        .node()
        .troubles()
        .watch(
            "lost_data",
            () ->
                voter
                    .known()
                    .flatMap(BankState::unacceptedLoss)
                    .map(role.aftermath(voter)::describe));
    api.post(
        "/v1/accept-loss", Api.ADMIN, Action.ACCEPT_LOSS, request -> accept(voter, role, request));
  }

  private static void accept(Voter<BankState, ?, ?> voter, BankRole role, Context request) {
    voter.log().awaitCurrent();
    BankState.Loss loss =
        voter
            .state()
            .unacceptedLoss()
            .orElseThrow(() -> new ApiError(409, "this bank knows of no loss to accept"));
    Call.of(request).aboutRound(loss.round());
    try {
      role.aftermath(voter).leap().join();
      voter.log().appendControl(role.entry(new BankEvent.LossAccepted(loss.round()))).join();
    } catch (CompletionException e) {
      throw new Unavailable("the bank could not log the acceptance; it may yet take effect");
    }
    Api.json(request, Map.of("id", loss.round()));
  }
}
