package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A broker, and the real processes of the banks "a" and "b" and a hub. */
final class Scene implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(120);

  final Broker broker;
  final LocalCluster cluster;
  final Admin admin;
  private final Path folder;
  private Producer<String, String> producer;

  /** What the bank owns. */
  record Books(long rows, long cents) {
    Books plus(long moreRows, long moreCents) {
      return new Books(rows + moreRows, cents + moreCents);
    }
  }

  Scene(Path folder) throws IOException, InterruptedException {
    this.folder = folder;
    cluster = LocalCluster.at(folder.resolve("cluster"), Lifetime.OWNED);
    cluster.up(ClusterSpec.of(List.of("a", "b"), 1).forSmallGraphs(), Reporter.SILENT);
    broker = new Broker(folder.resolve("broker"));
    admin = Admin.create(new HashMap<String, Object>(broker.plain()));
    producer = producer(Map.of());
  }

  Producer<String, String> producer(Map<String, Object> more) {
    Map<String, Object> settings = new HashMap<>(broker.plain());
    settings.putAll(more);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  SiteClient bank() {
    return cluster.client().site("a");
  }

  static void copy(Path from, Path to) throws IOException, InterruptedException {
    assertEquals(
        0, new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor());
  }

  void backUpBank() throws IOException, InterruptedException {
    cluster.stop("a-1");
    copy(cluster.data("a-1"), folder.resolve("backup"));
    cluster.launch("a-1");
  }

  void restoreBank() throws IOException {
    cluster.stop("a-1");
    Utils.delete(cluster.data("a-1").toFile());
    Files.move(folder.resolve("backup"), cluster.data("a-1"));
    cluster.launch("a-1");
  }

  void restoreBroker() throws IOException {
    producer.close(Duration.ZERO);
    broker.goBack();
    producer = producer(Map.of());
  }

  void lose(String... partitions) throws IOException {
    producer.close(Duration.ZERO);
    broker.lose(partitions);
    producer = producer(Map.of());
  }

  void declare(String source, String profile) {
    bank()
        .send(Request.putJson("/v1/sources/" + source, profile.replace('\'', '"')), PATIENCE)
        .orFail();
  }

  void drop(String topic) {
    Tasks.result(admin.deleteTopics(List.of(topic)).all());
    assertTrue(
        Tasks.await(PATIENCE, () -> !Tasks.result(admin.listTopics().names()).contains(topic)));
  }

  Books books() {
    return books("a");
  }

  Books books(String bank) {
    JsonNode totals =
        cluster
            .client()
            .site(bank)
            .send(Request.get("/v1/reconciliation"), PATIENCE)
            .orFail()
            .json();
    return new Books(
        totals
            .path("peers")
            .valueStream()
            .mapToLong(peer -> peer.path("owned_rows").asLong())
            .sum(),
        totals
            .path("peers")
            .valueStream()
            .mapToLong(
                peer -> peer.path("owned_amount").asDecimal().movePointRight(2).longValueExact())
            .sum());
  }

  void make(String topic, int partitions) {
    make(topic, partitions, Map.of());
  }

  void make(String topic, int partitions, Map<String, String> settings) {
    Tasks.result(
        admin
            .createTopics(List.of(new NewTopic(topic, partitions, (short) 1).configs(settings)))
            .all());
    assertTrue(
        Tasks.await(PATIENCE, () -> Tasks.result(admin.listTopics().names()).contains(topic)));
    Tasks.result(
        admin
            .listOffsets(Map.of(new TopicPartition(topic, partitions - 1), OffsetSpec.latest()))
            .all());
  }

  void send(String topic, int partition, List<? extends @Nullable String> values) {
    send(producer, topic, partition, values);
  }

  void send(String topic, int partition, String key, @Nullable String value) {
    var _ = Tasks.result(producer.send(new ProducerRecord<>(topic, partition, key, value)));
  }

  static void send(
      Producer<String, String> by,
      String topic,
      int partition,
      List<? extends @Nullable String> values) {
    List<? extends Future<?>> sent =
        values.stream()
            .map(value -> by.send(new ProducerRecord<>(topic, partition, "key", value)))
            .toList();
    sent.forEach(Tasks::result);
  }

  /** By each record's place, its reason and then its value. */
  Map<String, String> deadLetters(String topic) {
    Map<String, String> letters = new TreeMap<>();
    letters(topic)
        .forEach(letter ->
            letters.put(
                header(letter, DeadLetters.ORIGIN).split("/", 2)[0],
                header(letter, DeadLetters.REASON) + "\n" + letter.value()));
    return letters;
  }

  /** One for each letter. */
  List<String> origins(String topic) {
    return letters(topic).stream().map(letter -> header(letter, DeadLetters.ORIGIN)).toList();
  }

  private List<ConsumerRecord<String, String>> letters(String topic) {
    List<ConsumerRecord<String, String>> letters = new ArrayList<>();
    if (!Tasks.result(admin.listTopics().names()).contains(topic + ".dead")) return letters;
    List<TopicPartition> only = List.of(new TopicPartition(topic + ".dead", 0));
    try (var consumer =
        new KafkaConsumer<>(
            new HashMap<String, Object>(broker.plain()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(only);
      consumer.seekToBeginning(only);
      long end = consumer.endOffsets(only).values().iterator().next();
      while (consumer.position(only.getFirst()) < end) {
        consumer.poll(Duration.ofSeconds(1)).forEach(letters::add);
      }
    }
    return letters;
  }

  private static String header(ConsumerRecord<?, ?> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  @Override
  public void close() {
    cluster.close();
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
    broker.close();
  }
}
