package org.crosscut.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.kafka.FeedSettings;
import org.crosscut.kafka.MetricsServer;
import org.crosscut.kafka.TopicFeed;
import org.crosscut.ledger.Terms;
import org.crosscut.ledger.Terms.Unchecked;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Kafka's own jars are on the class path of this command alone, so it names none of their types.
 */
@Command(
    name = "consume",
    description = {
      "Saves a Kafka topic's transfers at a bank, each once.",
      "A record is a JSON object or a row of CSV. Kill it at any time, or run several."
    },
    footer = {
      "  crosscut consume north/ --bank north --bootstrap kafka1:9092 --topic payments",
      "  crosscut consume north/ --bank north --bootstrap kafka1:9093 --topic cards \\",
      "      --source cards --kafka-config client.properties --metrics 0.0.0.0:7410"
    })
final class ConsumeCommand extends FolderAction {
  private static final int GOODBYE_SECONDS = 10;

  @Option(
      names = "--bank",
      required = true,
      paramLabel = "BANK",
      description = "Whose topic it is.")
  private String bank;

  @Option(
      names = "--bootstrap",
      required = true,
      paramLabel = "HOST:PORT",
      description = "One or more brokers, with commas between them.")
  private String bootstrap;

  @Option(names = "--topic", required = true, paramLabel = "T", description = "The topic to read.")
  private String topic;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Properties of Kafka's client, such as those for TLS and SASL.")
  private @Nullable Path config;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description = "Consumers of one group share the partitions. Default: crosscut-BANK.")
  private @Nullable String group;

  @Option(names = "--once", description = "End when the bank has all that the topic has now.")
  private boolean once;

  @Option(
      names = "--metrics",
      paramLabel = "[HOST:]PORT",
      description = "Serve the lag and counts as /metrics. The default host is 127.0.0.1.")
  private @Nullable String metrics;

  @Option(
      names = "--dead-letters",
      paramLabel = "TOPIC",
      description = "Where bad records go, with the reason. Default: T.dead-letters.")
  private @Nullable String deadLetters;

  @Option(
      names = "--stop-after",
      paramLabel = "N",
      description = "Stop at so many bad records in a row. Default: ${DEFAULT-VALUE}.")
  private int stopAfter = 1000;

  @Option(
      names = "--accept-loss",
      description = "At the start, pass the gaps that the last stop has named.")
  private boolean acceptLoss;

  @Option(
      names = "--new-topic",
      paramLabel = "ID",
      description = "Read the topic with this id, though an earlier one had its name.")
  private String newTopic = "";

  @Option(
      names = "--same-topic",
      paramLabel = "ID",
      description = "The topic with this id is the one that was read before its brokers gave ids.")
  private String sameTopic = "";

  @Option(
      names = "--accept-profile",
      description = "Read what a restored bank has lost by another profile than the first time.")
  private boolean acceptProfile;

  @Option(
      names = "--header",
      paramLabel = "A,B,…",
      description = "The columns of CSV records that have no header. Default: a transfer's five.")
  private @Nullable String header;

  @Option(
      names = "--ignore",
      paramLabel = "A.B",
      split = ",",
      description = "Nested fields that are not the payment's id, status or the like.")
  private List<String> ignored = new ArrayList<>();

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "The source of these records, whose profile 'declare' may have stored.")
  private String source = Terms.DEFAULT_SOURCE;

  @Option(
      names = "--correct",
      description = "A record replaces an earlier one that has its id and says something else.")
  private boolean correct;

  @Option(
      names = "--as-new",
      description = "Save records that the bank cannot tell from saved ones.")
  private boolean asNew;

  @Option(names = "--resume", description = "Leave out records from before the bank's horizon.")
  private boolean resume;

  @Mixin private ProfileFlags declared;

  @Override
  void run(Terminal terminal) throws IOException {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
    FeedSettings settings = settings(terminal);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    try (ClusterClient cluster = client()) {
      if (!cluster.ownBanks().contains(bank)) {
        throw new Failure(
            "%s has no token for a bank %s, only for %s."
                .formatted(folder, bank, String.join(", ", cluster.ownBanks())));
      }
      cluster.site(bank).keepReceipts(terminal);
      cluster.site(bank).findLeader();
      try (TopicFeed feed = new TopicFeed(cluster.site(bank), settings, terminal);
          MetricsServer _ = metrics == null ? null : new MetricsServer(feed, address(metrics))) {
        // A consumer that leaves its group hands its partitions on at once.
        Runnable leave =
            () -> {
              feed.stop();
              ended.completeOnTimeout(false, GOODBYE_SECONDS, TimeUnit.SECONDS).join();
            };
        Runtime.getRuntime().addShutdownHook(new Thread(leave));
        terminal.note("Reading %s into %s.".formatted(topic, bank));
        feed.run(once);
        terminal.print("%s.", feed.tally());
      }
    } finally {
      ended.complete(true);
    }
  }

  private FeedSettings settings(Terminal terminal) throws IOException {
    if (resume && asNew) {
      throw new Failure("--resume and --as-new say opposite things of the same rows. Give one.");
    }
    if (stopAfter < 1) throw new Failure("--stop-after must be 1 or more.");
    if (header != null && header.split(",").length < 3) {
      throw new Failure("--header names the columns, with commas between them.");
    }
    Properties given = new Properties();
    if (config != null) {
      try (InputStream file = Files.newInputStream(config)) {
        given.load(file);
      }
    }
    Map<String, String> client = new HashMap<>();
    given.forEach((name, value) -> client.put(name.toString(), value.toString()));
    client.put("bootstrap.servers", bootstrap);
    if (client.remove("group.id") != null && group == null) {
      terminal.note(
          "The group.id of %s is not used. Only --group names another group.".formatted(config));
    }
    Unchecked unchecked = asNew ? Unchecked.ADD : resume ? Unchecked.SKIP : Unchecked.REFUSE;
    return new FeedSettings(
        client,
        topic,
        Objects.requireNonNullElse(group, "crosscut-" + bank),
        Objects.requireNonNullElse(deadLetters, topic + ".dead-letters"),
        new FeedSettings.Reading(source, declared.profile(), header, ignored, correct, unchecked),
        stopAfter,
        new FeedSettings.Consent(newTopic, sameTopic, acceptLoss, acceptProfile));
  }

  private static InetSocketAddress address(String text) {
    Matcher parts = Pattern.compile("(?:(.+):)?(\\d{1,5})").matcher(text);
    if (!parts.matches()) throw new Failure("--metrics takes PORT or HOST:PORT.");
    return new InetSocketAddress(
        Objects.requireNonNullElse(parts.group(1), "127.0.0.1"), Integer.parseInt(parts.group(2)));
  }
}
