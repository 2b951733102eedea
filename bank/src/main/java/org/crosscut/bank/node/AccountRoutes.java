package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.Objects;
import org.crosscut.bank.round.AuditPseudonyms;
import org.crosscut.ledger.LabelTable;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Opened;
import org.crosscut.site.http.Shelf;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** The calls that name this bank's accounts. */
final class AccountRoutes {
  private record Account(
      long clustering, int cluster, boolean stale, @Nullable Integer candidate) {}

  private final String bank;
  private final Shelf shelf;
  private final Opened<LabelTable> tables;

  AccountRoutes(Voter<?, ?, ?> voter, Shelf shelf) {
    this.bank = voter.node().config().site();
    this.shelf = shelf;
    this.tables = new Opened<>(name -> LabelTable.open(voter.files().get(name)));
  }

  void add(Api api) {
    api.get(Shelf.PATH + "/labels", Api.ANALYSIS, this::labels);
    api.get(Shelf.PATH + "/accounts/{account}", Api.ANALYSIS, this::account);
    api.get(Shelf.PATH + "/audit/pseudonyms", Api.ADMIN, this::pseudonyms);
    new MemberRoutes(bank, shelf, this::table).add(api);
  }

  private LabelTable table(Shelf.Picked picked) {
    return tables.get(Objects.requireNonNull(picked.clustering().files().labels()));
  }

  private void labels(Context request) throws IOException {
    table(shelf.pick(request)).writeCsv(bank, Api.csv(request));
  }

  private void account(Context request) {
    Shelf.Picked picked = shelf.pick(request);
    LabelTable.Label label =
        table(picked)
            .find(request.pathParam("account"))
            .orElseThrow(
                () -> new ApiError(404, "clustering " + picked.id() + " has no such account"));
    Integer rank =
        label.candidate() == LabelTable.NO_CANDIDATE
            ? null
            : shelf.outcome(picked.clustering()).rankOf(label.candidate()).orElse(null);
    Api.json(request, new Account(picked.id(), label.cluster(), picked.stale(), rank));
  }

  private void pseudonyms(Context request) throws IOException {
    byte[] kept = shelf.audit(request);
    AuditPseudonyms.writeCsv(kept, Api.csv(request));
  }
}
