package org.crosscut.site.http;

import io.javalin.http.Context;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.node.Node;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/** Tells and changes who votes at this site. */
final class VoterRoutes {
  /** A change that takes longer is answered with 202, and asked for again. */
  private static final long PATIENCE_MILLIS = 5000;

  private static final Duration PAUSE = Duration.ofMillis(50);

  private record Body(@Nullable String node) {}

  private VoterRoutes() {}

  static void add(Api api, Voter<?, ?, ?> voter) {
    api.get("/v1/voters", Api.ANY_TOKEN, request -> reply(request, voter, null));
    api.post(
        "/v1/voters/add",
        Api.ADMIN,
        Action.ADD_VOTER,
        request -> change(request, voter, voter.seating()::add));
    api.post(
        "/v1/voters/remove",
        Api.ADMIN,
        Action.REMOVE_VOTER,
        request -> change(request, voter, voter.seating()::remove));
  }

  /** Lets a client that runs for long outlast all the voters that it began with. */
  static void nameVoters(Context request, Node node) {
    request.header(
        VoterList.HEADER,
        node.voters().stream().map(NodeConfig.Member::url).collect(Collectors.joining(" ")));
  }

  private static void change(
      Context request, Voter<?, ?, ?> voter, Function<String, Optional<String>> step)
      throws InterruptedException {
    String name = nameIn(request);
    long deadlineMillis = Node.monotonicMillis() + PATIENCE_MILLIS;
    try {
      Optional<String> awaited = step.apply(name);
      while (awaited.isPresent() && Node.monotonicMillis() < deadlineMillis) {
        Thread.sleep(PAUSE);
        awaited = step.apply(name);
      }
      reply(request, voter, awaited.orElse(null));
    } catch (Refusal refusal) {
      throw new ApiError(409, String.valueOf(refusal.getMessage()));
    }
  }

  private static void reply(Context request, Voter<?, ?, ?> voter, @Nullable String awaited) {
    voter.log().awaitCurrent();
    VoterSet committed =
        voter.log().committedVoters().orElseThrow(() -> new Unavailable(voter.log().status()));
    Api.json(request.status(awaited == null ? 200 : 202), new VoterList(committed, awaited));
  }

  private static String nameIn(Context request) {
    ApiError malformed = new ApiError(400, "send a JSON object with only node, the name of a node");
    try {
      Body body =
          Json.MAPPER
              .readerFor(Body.class)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(request.bodyAsBytes());
      if (body == null || body.node == null) throw malformed;
      return body.node;
    } catch (JacksonException e) {
      throw malformed;
    }
  }
}
