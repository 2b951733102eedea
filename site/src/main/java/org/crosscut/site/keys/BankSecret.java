package org.crosscut.site.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.node.Node;

/**
 * The secret from which a bank derives each round's keys. A round that one voter began and another
 * ended would mix two sets of pseudonyms unless both hold the same.
 *
 * <p>A starting voter sends the others a random challenge, and they answer with its HMAC under
 * their secret, which shows whether that is the same and nothing else about it.
 */
public final class BankSecret {
  public static final int LEAST_BYTES = 32;

  private static final String METHOD = "secret.prove";
  private static final String MAC = "HmacSHA256";
  private static final byte[] PURPOSE = "crosscut: same secret?".getBytes(US_ASCII);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final byte[] secret;
  private final Map<String, Boolean> agrees = new ConcurrentSkipListMap<>();

  private BankSecret(byte[] secret) {
    this.secret = secret;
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

  /**
   * Answers the other voters from now on, and waits until a majority is known to hold this secret.
   *
   * @throws IOException once so many hold another that none can
   */
  public void awaitMajority(Node node) throws IOException, InterruptedException {
    node.rpc().handle(METHOD, (_, challenge) -> prove(challenge));
    node.troubles().watch("secret", this::disagreement);
    List<String> voters = node.config().voters().stream().map(Member::name).toList();
    int majority = voters.size() / 2 + 1;
    agrees.put(node.config().name(), true);
    while (holders(true).size() < majority) {
      voters.stream()
          .filter(voter -> !agrees.getOrDefault(voter, false))
          .map(voter -> ask(node, voter))
          .toList()
          .forEach(CompletableFuture::join);
      if (voters.size() - holders(false).size() < majority) {
        throw new IOException(
            disagreement().orElseThrow() + ". Give all of the bank's voters the same file.");
      }
      Thread.sleep(PAUSE);
    }
    // Whoever differs from a majority finds that out itself, and stops.
    agrees.clear();
  }

  private CompletableFuture<?> ask(Node node, String voter) {
    byte[] challenge = draw();
    return node.rpc()
        .call(voter, METHOD, challenge, CALL_TIMEOUT)
        .handle((proof, silence) ->
            silence == null
                ? agrees.put(voter, MessageDigest.isEqual(proof, prove(challenge)))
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

  private byte[] prove(byte[] challenge) {
    try {
      Mac mac = Mac.getInstance(MAC);
      mac.init(new SecretKeySpec(secret, MAC));
      mac.update(PURPOSE);
      return mac.doFinal(challenge);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + MAC, e);
    }
  }
}
