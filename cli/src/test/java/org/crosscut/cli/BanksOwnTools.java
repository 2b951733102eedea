package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;

/**
 * An authority that {@code openssl} makes, as a bank's own would be.
 *
 * @param digest with which it signs, such as {@code sha384}
 */
record BanksOwnTools(Path folder, String digest) {
  /** Commands that write a key, in the three forms that OpenSSL has for one. */
  static final String P256 = "ecparam -genkey -name prime256v1";

  static final String P384 = "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-384";
  static final String RSA = "genrsa -traditional";

  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final String CONFIG =
      """
      [ca]
      default_ca = own
      [own]
      database = index
      new_certs_dir = .
      rand_serial = yes
      unique_subject = no
      policy = names
      x509_extensions = node
      [names]
      commonName = supplied
      [node]
      extendedKeyUsage = serverAuth, clientAuth
      subjectAltName = DNS:localhost
      """;

  static BanksOwnTools make(Path folder, String key, String digest)
      throws IOException, InterruptedException {
    BanksOwnTools tools = new BanksOwnTools(Files.createDirectories(folder), digest);
    Files.writeString(folder.resolve("config"), CONFIG);
    Files.createFile(folder.resolve("index"));
    tools.openssl(key + " -out ca.key");
    tools.openssl("req -x509 -key ca.key -subj /O=Bank/CN=Issuing -out ca.pem -" + digest);
    return tools;
  }

  /** Puts a new node.key and node.pem into a node's key folder. */
  void issue(String node, String key, Instant end, Path keys)
      throws IOException, InterruptedException {
    openssl(key + " -out node.key");
    openssl("req -new -key node.key -subj /CN=" + node + " -out request");
    openssl(
        "ca -batch -config config -cert ca.pem -keyfile ca.key -in request -out node.pem"
            + " -md %s -enddate %s".formatted(digest, DATE.format(end)));
    for (String file : List.of("node.key", "node.pem")) {
      copy(file, keys.resolve(file));
    }
  }

  Path copy(String file, Path to) throws IOException {
    return Files.copy(folder.resolve(file), to, StandardCopyOption.REPLACE_EXISTING);
  }

  private void openssl(String arguments) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(("openssl " + arguments).split(" "))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader(UTF_8).readAllAsString();
    assertEquals(0, process.waitFor(), output);
  }
}
