package org.crosscut.bank.align;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.Packed;
import org.crosscut.protocol.Courier;

/**
 * A bank's first message to each peer. It follows from the cut alone.
 *
 * <pre>
 * Greeting = Envelope("greeting", 2, cut:varint key:u8{16})
 * </pre>
 *
 * @param cut the sender's log position, which the peer's upload repeats to the hub
 * @param key orders the sender's accounts in this round. The hub never gets it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Greeting(long cut, byte[] key) {
  private static final String TOPIC = "align/greeting";
  private static final String FORMAT = "greeting";
  private static final String ALGORITHM = "HmacSHA256";

  public static Greeting of(byte[] secret, long round, long cut) {
    return new Greeting(cut, keyFor("pseudonyms", secret, round));
  }

  /** The keys of different purposes or rounds tell nothing about each other or the secret. */
  public static byte[] keyFor(String purpose, byte[] secret, long round) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret, ALGORITHM));
      byte[] derived = mac.doFinal((purpose + "/" + round).getBytes(UTF_8));
      return Arrays.copyOf(derived, KeyedHash.KEY_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }

  public KeyedHash hasher() {
    return new KeyedHash(key);
  }

  /** Random bits that follow from the key, and tell nothing of it. */
  public long coins() {
    return (long) Packed.LONGS.get(keyFor("coins", key, 0), 0);
  }

  /** Sends this, the greeting of {@code bank}, to all the others. */
  public void send(Courier courier, int bank, int banks) {
    ByteWriter out = new ByteWriter().writeVarLong(cut).writeRaw(key, 0, key.length);
    byte[] sealed = Envelope.seal(FORMAT, 2, out.toArray());
    Aligner.peers(bank, banks).forEach(peer -> courier.send(peer, TOPIC, sealed));
  }

  /** Each bank's greeting, with this one for {@code bank}. */
  public List<Greeting> withPeers(Courier courier, int bank, int banks) {
    List<Greeting> heard = new ArrayList<>();
    for (byte[] sealed : Aligner.fromPeers(courier, bank, banks, TOPIC)) {
      ByteReader in = Envelope.read(FORMAT, 2, sealed);
      heard.add(new Greeting(in.readVarLong(), in.readRaw(KeyedHash.KEY_BYTES)));
      in.expectEnd();
    }
    heard.add(bank, this);
    return heard;
  }
}
