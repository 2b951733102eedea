package org.crosscut.hub.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosscut.base.Parallel;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.HubEvent;
import org.crosscut.protocol.control.HubState;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;

/**
 * Any hub node's part in making groups.
 *
 * <pre>
 * groups.list   a sample's name       replies with its Stock, as JSON
 * groups.work   an Order, as JSON     returns once its engine has carried that out
 * </pre>
 */
public final class GroupService {
  static final String LIST = "groups.list";
  static final String WORK = "groups.work";

  private static final long HEAP_BYTES_A_LOT = 1500L << 20;

  private final Node node;
  private final @Nullable Depot depot;

  private GroupService(Node node, @Nullable Depot depot) {
    this.node = node;
    this.depot = depot;
    node.rpc().handle(LIST, (_, sample) -> Json.write(stock(new String(sample, UTF_8))));
    node.rpc()
        .handle(
            WORK, (_, order) -> node.engine().prepare(order, this::ask, new CompletableFuture<>()));
  }

  public static void startAtWorker(Node node) {
    var _ = new GroupService(node, null);
  }

  public static void startAt(Voter<HubState, HubEvent, ?> voter) {
    var _ = new GroupService(voter.node(), new Depot(voter));
    new Foreman(voter, new Counter(voter)).start();
  }

  private Inventory.Stock stock(String sample) throws IOException {
    int hands = Math.clamp(node.engine().roomBytes() / HEAP_BYTES_A_LOT, 1, Parallel.threads());
    boolean hasEngine = node.computes() || node.engine().cpuMillis().isPresent();
    return new Inventory.Stock(
        depot == null ? List.of() : depot.files(sample), hasEngine ? hands : 0);
  }

  private byte[] ask(int turn, String method, byte[] request) {
    if (method.equals(Depot.READ)) return Json.read(request, Depot.Reading.class).ask(node);
    List<String> voters =
        new ArrayList<>(node.voters().stream().map(NodeConfig.Member::name).toList());
    Collections.rotate(voters, depot == null ? turn : -voters.indexOf(node.config().name()));
    return node.routes().callAny(voters, method, request, Depot.CALL_LIMIT);
  }
}
