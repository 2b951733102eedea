package org.crosscut.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.crosscut.testing.Ports;

/** A real Kafka broker on the loopback address, with a plain port and one for SASL over TLS. */
final class Broker implements AutoCloseable {
  static final String PASSWORD = "only-for-tests";
  private static final String LOGIN =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  private final Path folder;
  private final Uuid cluster = Uuid.randomUuid();
  private final Ports ports = Ports.claim();
  private final int plainPort = ports.first();
  private final int securePort = ports.first() + 1;
  private KafkaRaftServer server;

  Broker(Path folder) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    makeKey();
    int controllerPort = ports.first() + 2;
    Files.writeString(
        settings(),
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
        controller.quorum.voters=1@127.0.0.1:%3$d
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
        log.dirs=%s
        ssl.keystore.location=%s
        ssl.keystore.password=%s
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=%s user_feed="%6$s";
        auto.create.topics.enable=false
        group.initial.rebalance.delay.ms=0
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
            .formatted(
                plainPort,
                securePort,
                controllerPort,
                folder.resolve("log"),
                keys(),
                PASSWORD,
                LOGIN));
    format(settings());
    server = start();
  }

  private void format(Path settings) {
    String[] format = {"format", "--cluster-id=" + cluster, "-c", settings.toString()};
    assertEquals(0, StorageTool.execute(format, new PrintStream(OutputStream.nullOutputStream())));
  }

  /** Broker 2 runs only meanwhile. */
  void withASecond(Runnable action) throws IOException {
    Path settings = folder.resolve("second.properties");
    Files.writeString(
        settings,
        Files.readString(settings())
            + "process.roles=broker\nnode.id=2\nlisteners=PLAINTEXT://127.0.0.1:0\nlog.dirs="
            + folder.resolve("second"));
    format(settings);
    KafkaRaftServer second = start(settings);
    try {
      action.run();
    } finally {
      second.shutdown();
      second.awaitShutdown();
    }
  }

  private void makeKey() throws IOException, InterruptedException {
    Path keytool = Path.of(System.getProperty("java.home"), "bin", "keytool");
    Process made =
        new ProcessBuilder(
                keytool.toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=broker",
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                keys().toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertEquals(0, made.waitFor());
  }

  private Path settings() {
    return folder.resolve("server.properties");
  }

  private Path keys() {
    return folder.resolve("keys.p12");
  }

  private KafkaRaftServer start() throws IOException {
    return start(settings());
  }

  private static KafkaRaftServer start(Path settings) throws IOException {
    KafkaConfig config = KafkaConfig.fromProps(Utils.loadProps(settings.toString()), false);
    KafkaRaftServer started = new KafkaRaftServer(config, Time.SYSTEM);
    started.startup();
    return started;
  }

  void restart() throws IOException {
    stop();
    server = start();
  }

  /** Restarts it, and keeps a copy of its disk. */
  void backUp() throws IOException, InterruptedException {
    stop();
    Scene.copy(folder.resolve("log"), folder.resolve("copy"));
    server = start();
  }

  /** Restarts it on that copy. Its epochs go back too. */
  void goBack() throws IOException {
    stop();
    Utils.delete(folder.resolve("log").toFile());
    Files.move(folder.resolve("copy"), folder.resolve("log"));
    server = start();
  }

  /** Restarts it with none of these partitions' records. */
  void lose(String... partitions) throws IOException {
    stop();
    for (String partition : partitions) {
      try (var files = Files.newDirectoryStream(folder.resolve("log").resolve(partition), "0*")) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
    }
    server = start();
  }

  Map<String, String> plain() {
    return Map.of("bootstrap.servers", "127.0.0.1:" + plainPort);
  }

  Map<String, String> secure(String password) {
    return Map.of(
        "bootstrap.servers",
        "127.0.0.1:" + securePort,
        "security.protocol",
        "SASL_SSL",
        "ssl.truststore.location",
        keys().toString(),
        "ssl.truststore.password",
        PASSWORD,
        "sasl.mechanism",
        "PLAIN",
        "sasl.jaas.config",
        LOGIN + " username=\"feed\" password=\"" + password + "\";");
  }

  @Override
  public void close() {
    stop();
    ports.close();
  }

  private void stop() {
    server.shutdown();
    server.awaitShutdown();
  }
}
