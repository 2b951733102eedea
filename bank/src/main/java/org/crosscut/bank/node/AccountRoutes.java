package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.util.Objects;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.rows.Ibans;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Opened;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** The calls that name this bank's accounts. */
final class AccountRoutes {
  private record Account(
      long clustering, int cluster, boolean stale, @Nullable Integer candidate) {}

  private final String bank;
  private final ServedClusterings servedClusterings;
  private final Opened<String, LabelTable> tables;

  AccountRoutes(
      Voter<?, ?, ?> voter,
      ServedClusterings servedClusterings,
      Opened<String, LabelTable> tables) {
    this.bank = voter.node().config().site();
    this.servedClusterings = servedClusterings;
    this.tables = tables;
  }

  void add(Api api) {
    api.get(ServedClusterings.PATH + "/labels", Api.ANALYSIS, Action.DOWNLOAD_LABELS, this::labels);
    api.get(
        ServedClusterings.PATH + "/accounts/{account}",
        Api.ANALYSIS,
        Action.LOOK_UP_ACCOUNT,
        this::account);
    // Browsers and proxies resolve a path segment of dots, however it is encoded.
    api.get(
        ServedClusterings.PATH + "/accounts", Api.ANALYSIS, Action.LOOK_UP_ACCOUNT, this::account);
    api.get(
        ServedClusterings.PATH + "/audit/pseudonyms",
        Api.ADMIN,
        Action.DOWNLOAD_PSEUDONYMS,
        this::pseudonyms);
    new MemberRoutes(bank, servedClusterings, this::table).add(api);
  }

  private LabelTable table(ServedClusterings.Picked picked) {
    return tables.get(Objects.requireNonNull(picked.clustering().files().labels()));
  }

  private void labels(Context request) {
    LabelTable table = table(servedClusterings.pick(request));
    Api.csv(request, out -> table.writeCsv(bank, out));
  }

  private void account(Context request) {
    String account = Parameters.account(request);
    if (account == null) {
      throw new ApiError(400, "name the account, as in accounts/ID or accounts?account=ID");
    }
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    LabelTable.Label label =
        table(picked)
            .find(account)
            .or(() -> table(picked).find(Ibans.canonical(account)))
            .orElseThrow(
                () -> new ApiError(404, "clustering " + picked.id() + " has no such account"));
    Integer rank =
        label.candidate() == LabelTable.NO_CANDIDATE
            ? null
            : servedClusterings.outcome(picked.clustering()).rankOf(label.candidate()).orElse(null);
    Api.json(request, new Account(picked.id(), label.cluster(), picked.stale(), rank));
  }

  private void pseudonyms(Context request) {
    byte[] kept = servedClusterings.audit(request);
    Api.csv(request, out -> AuditPseudonyms.writeCsv(kept, out));
  }
}
