package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;

/** One source's profile, as each bank keeps it. */
public record Sources(ClusterClient cluster, String source) {
  private static final int NOT_FOUND = 404;
  private static final Duration ELECTION = Duration.ofSeconds(4);

  public Optional<Profile> at(String bank) {
    Reply reply = cluster.site(bank).send(Request.get(path()));
    return reply.status() == NOT_FOUND
        ? Optional.empty()
        : Optional.of(Profile.parse(reply.orFail().text()));
  }

  /** The same but with nothing for a bank that is down. */
  Optional<Profile> ifUpAt(String bank) {
    try {
      Reply reply = cluster.site(bank).send(Request.get(path()), ELECTION);
      return reply.succeeded() ? Optional.of(Profile.parse(reply.text())) : Optional.empty();
    } catch (Failure silent) {
      return Optional.empty();
    }
  }

  /** Stores {@code more} on top of {@code before}, and returns the whole. */
  public Profile store(String bank, @Nullable Profile before, Profile more) {
    Profile whole = before == null ? more : before.with(more);
    cluster.site(bank).send(Request.putJson(path(), whole.toJson())).orFail();
    return whole;
  }

  private String path() {
    return "/v1/sources/" + URLEncoder.encode(source, UTF_8);
  }
}
