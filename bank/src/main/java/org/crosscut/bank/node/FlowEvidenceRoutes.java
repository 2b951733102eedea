package org.crosscut.bank.node;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosscut.bank.flows.FlowCase;
import org.crosscut.bank.flows.FlowFile;
import org.crosscut.protocol.control.Clustering;
import org.crosscut.protocol.outcome.FlowTable;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.Dismissals.Lead;
import org.crosscut.site.http.FlowRoutes;
import org.crosscut.site.http.Parameters;
import org.crosscut.site.http.ServedClusterings;
import org.crosscut.site.http.ServedClusterings.Picked;
import org.jspecify.annotations.Nullable;

/** The calls that name this bank's accounts and payments in flows. */
final class FlowEvidenceRoutes {
  private record Evidence(
      long clustering,
      boolean stale,
      int rank,
      String id,
      @Nullable String around,
      @Nullable String omitted,
      @JsonUnwrapped FlowCase flow) {}

  private record Current(@JsonUnwrapped Evidence evidence, List<String> watched) {}

  private final String bank;
  private final Desk desk;
  private final ServedClusterings servedClusterings;
  private final FlowFiles files;

  FlowEvidenceRoutes(String bank, FlowFiles files, ServedClusterings servedClusterings, Desk desk) {
    this.desk = desk;
    this.bank = bank;
    this.servedClusterings = servedClusterings;
    this.files = files;
  }

  void add(Api api, CaseRoutes cases) {
    cases.addPin(api, FlowRoutes.PATH, this::subject);
    String all = ServedClusterings.PATH;
    api.get(FlowRoutes.PATH + "/evidence", Api.ANALYSIS, Action.READ_FLOW, this::evidence);
    api.get(all + "/flow-members", Api.ANALYSIS, Action.DOWNLOAD_FLOWS, this::members);
    api.get(all + "/flow-payments", Api.ANALYSIS, Action.DOWNLOAD_FLOWS, this::payments);
  }

  /** The ids of the flows that an account is in, or null if there are none. */
  @Nullable List<String> idsWith(String account, Clustering clustering) {
    List<String> ids =
        files
            .of(clustering)
            .ranksWith(account)
            .mapToObj(rank -> servedClusterings.flows(clustering).id(rank))
            .toList();
    return ids.isEmpty() ? null : ids;
  }

  @Nullable String omittedAround(String account, Clustering clustering) {
    return files.of(clustering).omittedAround(account).orElse(null);
  }

  private void evidence(Context request) {
    servedClusterings.catchUpOnDecisions(request);
    Evidence evidence = evidence(request, servedClusterings.pick(request));
    List<String> watched =
        evidence.flow.accounts().stream().filter(desk.watched()::contains).toList();
    Api.json(request, new Current(evidence, watched));
  }

  private Evidence evidence(Context request, Picked picked) {
    int rank = FlowRoutes.rank(request, servedClusterings, picked);
    FlowFile file = files.of(picked.clustering());
    String id = servedClusterings.flows(picked.clustering()).id(rank);
    return new Evidence(
        picked.id(),
        picked.stale(),
        rank,
        id,
        file.watchedIn(rank).orElse(null),
        file.omittedFrom(rank).orElse(null),
        file.get(rank));
  }

  private CaseRoutes.Subject subject(Context request) {
    Picked picked = servedClusterings.pick(request);
    Evidence evidence = evidence(request, picked);
    FlowTable table = servedClusterings.flows(picked.clustering());
    Lead lead = Lead.flow(table.trails().get(evidence.rank - 1));
    return new CaseRoutes.Subject(
        picked, lead, FlowRoutes.listing(picked, table, evidence.rank), evidence);
  }

  private void members(Context request) {
    csv(
        request,
        "account,candidate,rank,paid,received",
        (flow, source) ->
            flow.ownNodes()
                .mapToObj(node ->
                    Stream.of(
                        List.of(MemberRoutes.cell(flow.nodes().get(node).account())),
                        source,
                        List.of(
                            flow.paidBy(node).toPlainString(),
                            flow.receivedBy(node).toPlainString()))));
  }

  private void payments(Context request) {
    csv(
        request,
        "from_bank,from_account,from_node,to_bank,to_account,to_node,date,amount,transfers,candidate,rank",
        (flow, source) ->
            flow.arrows().stream()
                .flatMap(arrow ->
                    arrow.payments().stream()
                        .map(payment -> Stream.of(cells(flow, arrow, payment), source))));
  }

  private static List<String> cells(FlowCase flow, FlowCase.Arrow arrow, FlowCase.Payment payment) {
    List<String> cells = new ArrayList<>();
    for (int place : List.of(arrow.from(), arrow.to())) {
      FlowCase.Node node = flow.nodes().get(place);
      cells.addAll(
          List.of(node.bank(), MemberRoutes.cell(node.account()), Integer.toString(place)));
    }
    cells.addAll(
        List.of(
            payment.date().toString(),
            payment.amount().toPlainString(),
            Long.toString(payment.transfers())));
    return cells;
  }

  private interface Rows {
    /** Each in parts. {@code source} is the flow's id and rank. */
    Stream<Stream<List<String>>> of(FlowCase flow, List<String> source);
  }

  /** Each row begins with this bank. */
  private void csv(Context request, String columns, Rows rows) {
    Optional<Integer> only = Parameters.optionalNumber(request, "rank");
    Clustering clustering = servedClusterings.pick(request).clustering();
    FlowTable table = servedClusterings.flows(clustering);
    FlowFile file = files.of(clustering);
    MemberRoutes.csv(
        request,
        "bank," + columns,
        csv -> {
          for (int rank : file.ranks().filter(r -> r == only.orElse(r)).toArray()) {
            List<String> source = List.of(table.id(rank), Integer.toString(rank));
            rows.of(file.get(rank), source)
                .forEach(row ->
                    csv.writeRecord(
                        Stream.concat(Stream.of(List.of(bank)), row)
                            .flatMap(List::stream)
                            .toList()));
          }
        });
  }
}
