package org.crosscut.protocol.wire;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.NamedParameterSpec;
import java.security.spec.XECPrivateKeySpec;
import java.security.spec.XECPublicKeySpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import javax.crypto.KeyAgreement;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Sha256;

/**
 * Lets one bank learn whether some texts equal a peer's, and neither learn more of them. A check
 * sum would not do, since its receiver could try every amount. This is the Diffie-Hellman test
 * (Meadows, 1986) on X25519: with secret factors a and b, the question is a·H(x), and the answer
 * b·H(y) with a check of b·a·H(x).
 *
 * <pre>
 * Question = Envelope("equal-ask", 1, subjects:bytes point:u8{32}*)
 * Answer   = Envelope("equal-answer", 1, (point:u8{32} check:u32)*)
 * </pre>
 *
 * @param secret this side's, for one round, peer and direction
 */
public record EqualityTests(String secret) {
  public static final String QUESTION_TOPIC = "equal-ask";
  public static final String ANSWER_TOPIC = "equal-answer";

  private static final int POINT_BYTES = 32;
  private static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger CURVE_A = BigInteger.valueOf(486_662);

  /** {@code subjects} tell the peer which texts of its own to take. */
  public byte[] ask(BitSet subjects, List<String> texts) {
    ByteWriter out = new ByteWriter().writeBytes(subjects.toByteArray());
    products(texts).forEach(point -> out.writeRaw(point, 0, POINT_BYTES));
    return Envelope.seal(QUESTION_TOPIC, 1, out.toArray());
  }

  public byte[] answer(byte[] question, Function<BitSet, List<String>> textsOf) {
    ByteReader in = Envelope.read(QUESTION_TOPIC, 1, question);
    List<String> texts = textsOf.apply(BitSet.valueOf(in.readBytes()));
    List<BigInteger> asked = texts.stream().map(_ -> readPoint(in)).toList();
    List<byte[]> own = products(texts);
    List<Integer> checks = checks(asked);
    ByteWriter out = new ByteWriter();
    for (int test = 0; test < texts.size(); test++) {
      out.writeRaw(own.get(test), 0, POINT_BYTES).writeInt(checks.get(test));
    }
    in.expectEnd();
    return Envelope.seal(ANSWER_TOPIC, 1, out.toArray());
  }

  /** Which of the texts that it asked about are equal. */
  public BitSet passed(byte[] answer) {
    ByteReader in = Envelope.read(ANSWER_TOPIC, 1, answer);
    List<BigInteger> points = new ArrayList<>();
    List<Integer> told = new ArrayList<>();
    while (in.remaining() > 0) {
      points.add(readPoint(in));
      told.add(in.readInt());
    }
    List<Integer> own = checks(points);
    BitSet equal = new BitSet();
    for (int test = 0; test < own.size(); test++)
      equal.set(test, own.get(test).equals(told.get(test)));
    return equal;
  }

  private List<byte[]> products(List<String> texts) {
    return Parallel.map(texts.size(), test -> multiply(test, pointOf(texts.get(test))));
  }

  /** Of each point, once it has both factors. */
  private List<Integer> checks(List<BigInteger> points) {
    return Parallel.map(
        points.size(),
        test ->
            HexFormat.fromHexDigits(
                new Sha256().add(multiply(test, points.get(test))).hex(), 0, 8));
  }

  private static BigInteger readPoint(ByteReader in) {
    byte[] bigEndian = new byte[POINT_BYTES];
    for (int at = POINT_BYTES - 1; at >= 0; at--) bigEndian[at] = (byte) in.readByte();
    return new BigInteger(1, bigEndian);
  }

  /** Half of all digests lie on the curve's twist, which a product would still show. */
  private static BigInteger pointOf(String text) {
    for (String hex = new Sha256().add(text).hex(); ; hex = new Sha256().add(hex).hex()) {
      BigInteger u = new BigInteger(hex, 16).mod(PRIME);
      BigInteger square = u.add(CURVE_A).multiply(u).add(BigInteger.ONE).multiply(u);
      if (square.modPow(PRIME.shiftRight(1), PRIME).equals(BigInteger.ONE)) return u;
    }
  }

  private byte[] multiply(int test, BigInteger point) {
    byte[] factor = HexFormat.of().parseHex(new Sha256().add(secret + " " + test).hex());
    try {
      KeyFactory keys = KeyFactory.getInstance("X25519");
      KeyAgreement product = KeyAgreement.getInstance("X25519");
      product.init(keys.generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, factor)));
      product.doPhase(
          keys.generatePublic(new XECPublicKeySpec(NamedParameterSpec.X25519, point)), true);
      return product.generateSecret();
    } catch (GeneralSecurityException e) {
      throw new FormatException("a test of equality has no usable point: " + e.getMessage());
    }
  }
}
