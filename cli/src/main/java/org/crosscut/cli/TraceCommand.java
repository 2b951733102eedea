package org.crosscut.cli;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "trace",
    description = {
      "Follows reported money from bank to bank, and prints the trace's id.",
      "Each bank that it reaches gets an alert for its own account."
    },
    footer = {
      "  crosscut trace demo-cluster --bank north --transaction T-1041 --reason report-77",
      "  crosscut trace demo-cluster --bank north --account 0071 --since 2027-01-31 --reason mule"
    })
final class TraceCommand extends FolderAction {
  @Spec private CommandSpec command;

  @Option(names = "--bank", required = true, paramLabel = "BANK", description = "Where it starts.")
  private String bank;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "For that bank's audit log.")
  private String reason;

  @Option(
      names = "--transaction",
      paramLabel = "ID",
      description = "The id of the reported payment.")
  private @Nullable String transaction;

  @Option(
      names = "--account",
      paramLabel = "A",
      description = "One of the bank's accounts, whose payments are followed.")
  private @Nullable String account;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "A date, or a time with a zone. Default: three days before the account's newest payment.")
  private @Nullable String since;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Running it again with this key starts no second trace.")
  private @Nullable String key;

  @Override
  void run(Terminal terminal) {
    if (transaction == null && account == null) {
      throw new ParameterException(command.commandLine(), "Give --transaction ID or --account A.");
    }
    if (key != null && !key.matches("[!-~]{1,256}")) {
      throw new Failure("--key takes up to 256 letters, digits and signs of ASCII.");
    }
    Map<String, String> body = new HashMap<>(Map.of("reason", reason));
    if (transaction != null) body.put("transaction_id", transaction);
    if (account != null) body.put("account", account);
    if (since != null) body.put("since", since);
    String once = Objects.requireNonNullElse(key, UUID.randomUUID().toString());
    Request start = Request.postJson("/v1/traces", body).withHeader("Idempotency-Key", once);
    try (ClusterClient cluster = client()) {
      if (!cluster.banks().contains(bank)) {
        throw new Failure(
            "there is no bank %s. The banks are %s."
                .formatted(bank, String.join(", ", cluster.banks())));
      }
      terminal.print("%s", cluster.site(bank).send(start).orFail().json().path("id").asString());
    }
  }
}
