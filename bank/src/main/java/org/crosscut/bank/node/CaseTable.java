package org.crosscut.bank.node;

import java.util.List;
import java.util.stream.Stream;
import org.crosscut.bank.flows.FlowCase;
import org.crosscut.ledger.rows.Cells;
import org.crosscut.protocol.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The files of pinned cases. All leads share them; only a flow has nodes, a ring has no dates, and
 * a flow has its own totals.
 */
enum CaseTable {
  CASES("cases.csv", "id,clustering,rank,shape,accounts,banks,score,reason,note,by,at"),
  MEMBERS(
      "case-members.csv",
      "account,node,paid,received,paid_here,received_here,paid_abroad,received_abroad,status"),
  PAYMENTS(
      "case-payments.csv",
      "from_bank,from_account,from_node,to_bank,to_account,to_node,date,amount,transfers");

  final String file;
  private final String columns;

  CaseTable(String file, String columns) {
    this.file = file;
    this.columns = columns;
  }

  String header() {
    return "bank,case," + columns;
  }

  /** With {@code departed}, a ring's members are followed by those that it had lost. */
  Stream<List<String>> rows(String bank, PinnedCase pinned, boolean departed) {
    Stream<? extends JsonNode> rows =
        switch (this) {
          case CASES -> Stream.of(summary(pinned));
          case MEMBERS ->
              Stream.concat(
                  members(pinned.evidence()).map(member -> withStatus(member, pinned)),
                  departed ? departed(pinned.evidence()) : Stream.empty());
          case PAYMENTS -> payments(pinned.evidence());
        };
    return rows.map(row ->
        Stream.concat(
                Stream.of(bank, pinned.name()),
                Stream.of(columns.split(",")).map(column -> cell(row.path(column))))
            .toList());
  }

  private static JsonNode summary(PinnedCase pinned) {
    return copyOf(pinned.listing())
        .put("clustering", pinned.clustering())
        .setAll(Json.MAPPER.<ObjectNode>valueToTree(pinned.pinned()));
  }

  private static Stream<JsonNode> members(JsonNode evidence) {
    if (evidence.has("totals")) return evidence.path("totals").valueStream();
    if (evidence.has("accounts")) {
      return evidence
          .path("accounts")
          .valueStream()
          .map(account -> Json.MAPPER.createObjectNode().set("account", account));
    }
    FlowCase flow = Json.MAPPER.treeToValue(evidence, FlowCase.class);
    return flow.ownNodes()
        .mapToObj(node ->
            copyOf(evidence.path("nodes").path(node))
                .put("node", node)
                .put("paid", flow.paidBy(node))
                .put("received", flow.receivedBy(node)));
  }

  /** Empty for a flow, whose evidence does not say who has joined. */
  private static JsonNode withStatus(JsonNode member, PinnedCase pinned) {
    if (pinned.evidence().has("nodes")) return member;
    JsonNode joined = pinned.evidence().path("joined");
    boolean isUnknown = joined.isMissingNode() && pinned.listing().path("joined").asInt(0) > 0;
    boolean hasJoined = joined.valueStream().anyMatch(member.path("account")::equals);
    return copyOf(member)
        .put("status", hasJoined ? "joined" : isUnknown ? "member_or_joined" : "member");
  }

  private static Stream<JsonNode> departed(JsonNode evidence) {
    return Stream.of("left", "left_behind")
        .flatMap(status ->
            evidence
                .path(status)
                .valueStream()
                .map(one -> one.isObject() ? one.path("account") : one)
                .map(
                    id -> Json.MAPPER.createObjectNode().put("status", status).set("account", id)));
  }

  private static Stream<JsonNode> payments(JsonNode evidence) {
    return Stream.concat(
        evidence.path("payments").valueStream(),
        evidence
            .path("arrows")
            .valueStream()
            .flatMap(arrow -> along(arrow, evidence.path("nodes"))));
  }

  private static Stream<JsonNode> along(JsonNode arrow, JsonNode nodes) {
    ObjectNode ends = Json.MAPPER.createObjectNode();
    for (String end : List.of("from", "to")) {
      ends.set(end + "_node", arrow.path(end));
      nodes
          .path(arrow.path(end).asInt())
          .forEachEntry((key, value) -> ends.set(end + "_" + key, value));
    }
    return arrow.path("payments").valueStream().map(payment -> copyOf(payment).setAll(ends));
  }

  private static ObjectNode copyOf(JsonNode object) {
    return (ObjectNode) object.deepCopy();
  }

  private static String cell(JsonNode value) {
    return value.isNumber()
        ? value.decimalValue().toPlainString()
        : Cells.inert(value.asString(""));
  }
}
