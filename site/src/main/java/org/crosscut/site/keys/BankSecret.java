package org.crosscut.site.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosscut.base.codec.Sha256;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;

/**
 * The secret from which a bank derives each round's keys. A round that one voter began and another
 * ended would mix two sets of pseudonyms unless both hold the same.
 *
 * <p>So its fingerprint is the premise of the bank's log, and voters that differ never work
 * together. This class tells the operator, and ends a voter that can be in no majority.
 */
public final class BankSecret {
  public static final int LEAST_BYTES = 32;

  private static final String METHOD = "secret.fingerprint";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final byte[] fingerprint;
  private final Map<String, Boolean> agrees = new ConcurrentSkipListMap<>();

  private BankSecret(byte[] secret) {
    fingerprint = fingerprint(secret).getBytes(US_ASCII);
  }

  public static byte[] draw() {
    byte[] bytes = new byte[LEAST_BYTES];
    new SecureRandom().nextBytes(bytes);
    return bytes;
  }

  /** Reads a bank's voter's secret, and refuses a short one. */
  public static BankSecret read(NodeConfig config) throws IOException {
    Path file = Path.of(config.keys(), NodeConfig.SECRET_FILE);
    String advice = "All of a bank's voters need the same %d or more random bytes there.";
    try {
      byte[] secret = Files.readAllBytes(file);
      if (secret.length >= LEAST_BYTES) {
        return new BankSecret(secret);
      }
      throw new IOException(
          "%s is too short, at %d bytes. %s"
              .formatted(file, secret.length, advice.formatted(LEAST_BYTES)));
    } catch (NoSuchFileException e) {
      throw new IOException(file + " is missing. " + advice.formatted(LEAST_BYTES), e);
    }
  }

  /** Says whether two voters hold the same secret, and nothing else about it. */
  public static String fingerprint(byte[] secret) {
    return new Sha256().add("crosscut: same secret?").add(secret).hex();
  }

  /**
   * Compares with the other voters for as long as the node runs.
   *
   * @throws IOException once so many hold another secret that no majority can hold this one
   */
  public void guard(Node node) throws IOException, InterruptedException {
    node.rpc().handle(METHOD, (_, _) -> fingerprint);
    node.troubles().watch("secret", this::disagreement);

    while (true) {
      List<String> voters = node.voterSet().counted();
      agrees.keySet().retainAll(voters);
      int majority = voters.size() / 2 + 1;
      voters.stream()
          .filter(voter -> !voter.equals(node.config().name()))
          .map(voter -> ask(node, voter))
          .toList()
          .forEach(CompletableFuture::join);
      if (voters.size() - holders(false).size() < majority) {
        throw new IOException(
            disagreement().orElseThrow() + ". Give all of the bank's voters the same file.");
      }
      Thread.sleep(PAUSE);
    }
  }

  private CompletableFuture<?> ask(Node node, String voter) {
    return node.rpc()
        .call(voter, METHOD, new byte[0], CALL_TIMEOUT)
        .handle((theirs, silence) ->
            silence == null
                ? agrees.put(voter, Arrays.equals(theirs, fingerprint))
                : agrees.remove(voter));
  }

  private List<String> holders(boolean same) {
    return agrees.keySet().stream()
        .filter(voter -> Boolean.valueOf(same).equals(agrees.get(voter)))
        .toList();
  }

  private Optional<String> disagreement() {
    return holders(false).stream()
        .reduce((first, second) -> first + " and " + second)
        .map(others -> NodeConfig.SECRET_FILE + " here differs from that of " + others);
  }
}
