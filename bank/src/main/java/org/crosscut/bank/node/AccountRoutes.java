package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.crosscut.bank.round.names.AuditPseudonyms;
import org.crosscut.ledger.LabelTable;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.net.store.FileStore;
import org.crosscut.protocol.outcome.Outcome;
import org.crosscut.protocol.outcome.Trail;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.Dismissals.Note;
import org.crosscut.site.http.Notes;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.Remark;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/** The calls that name this bank's accounts. */
final class AccountRoutes {
  private record Account(
      long clustering,
      int cluster,
      boolean stale,
      @Nullable Integer candidate,
      @Nullable String ring,
      @Nullable String group,
      @Nullable List<String> flows,
      @Nullable Boolean watched,
      @Nullable Note watch,
      @Nullable List<Remark> notes) {}

  private record Roundings(long clustering, boolean stale, List<LabelTable.Rounding> roundings) {}

  private final String bank;
  private final FileStore files;
  private final ServedClusterings servedClusterings;
  private final LabelTables tables;
  private final FlowEvidenceRoutes flows;
  private final OwnGroups groups;
  private final Desk desk;

  AccountRoutes(
      Voter<?, ?, ?> voter,
      ServedClusterings servedClusterings,
      LabelTables tables,
      FlowEvidenceRoutes flows,
      OwnGroups groups,
      Desk desk) {
    this.bank = voter.node().config().site();
    this.files = voter.files();
    this.servedClusterings = servedClusterings;
    this.tables = tables;
    this.flows = flows;
    this.groups = groups;
    this.desk = desk;
  }

  void add(Api api) {
    api.get(ServedClusterings.PATH + "/labels", Api.ANALYSIS, Action.DOWNLOAD_LABELS, this::labels);
    api.get(ServedClusterings.PATH + "/roundings", Api.ANALYSIS, this::roundings);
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
  }

  private void labels(Context request) {
    Optional<Integer> only = Parameters.optionalNumber(request, "cluster");
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    only.ifPresent(cluster -> servedClusterings.requireCluster(picked, cluster));
    String name = LabelTables.nameIn(picked.clustering());
    tables.read(name, LabelTable::check);
    int wanted = only.orElse(-1);
    IntPredicate clusters = cluster -> wanted < 0 || cluster == wanted;
    Api.csv(request, out -> tables.stream(name, table -> table.writeCsv(bank, clusters, out)));
  }

  private void roundings(Context request) {
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    List<LabelTable.Rounding> own =
        tables.read(LabelTables.nameIn(picked.clustering()), LabelTable::roundings);
    Api.json(request, new Roundings(picked.id(), picked.stale(), own));
  }

  private void account(Context request) {
    String account = Parameters.account(request);
    if (account == null) {
      throw new ApiError(400, "name the account, as in accounts/ID or accounts?account=ID");
    }
    servedClusterings.catchUpOnDecisions(request);
    ServedClusterings.Picked picked = servedClusterings.pick(request);
    LabelTable.Label label =
        tables
            .read(LabelTables.nameIn(picked.clustering()), table -> table.findAsTyped(account))
            .orElseThrow(
                () -> new ApiError(404, "clustering " + picked.id() + " has no such account"));
    Optional<Outcome> outcome =
        label.candidate() == LabelTable.NO_CANDIDATE
            ? Optional.empty()
            : Optional.of(servedClusterings.outcome(picked.clustering()));
    Optional<Integer> rank = outcome.flatMap(found -> found.rankOf(label.candidate()));
    String ring = rank.flatMap(r -> outcome.orElseThrow().trail(r)).map(Trail::id).orElse(null);
    String id = Ids.canonical(label.account());
    Notes notes = desk.notesOnAccount(id);
    notes.show(request);
    Note watch = desk.watchOn(id);
    Api.json(
        request,
        new Account(
            picked.id(),
            label.cluster(),
            picked.stale(),
            rank.orElse(null),
            ring,
            groups.idOf(label.account(), picked),
            flows.idsWith(label.account(), picked.clustering()),
            watch != null ? true : null,
            watch,
            notes.ifAny()));
  }

  private void pseudonyms(Context request) {
    servedClusterings.audit(request, kept -> pseudonyms(request, kept));
  }

  private void pseudonyms(Context request, byte[] kept) {
    List<Supplier<byte[]>> parts =
        AuditPseudonyms.parts(
            kept,
            name -> {
              // A part that is lost must show before the reply begins.
              files.get(name);
              return () -> files.read(name);
            });
    Api.csv(request, out -> AuditPseudonyms.writeCsv(parts, out));
  }
}
