package org.crosscut.net.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosscut.base.codec.Sha256;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * The large bodies that one site has sent in the present round, kept so that a later attempt need
 * not send them again. Nothing is hashed until there is a later attempt.
 */
final class HeldBodies {
  /** For smaller bodies, naming them saves too little. */
  static final int MIN_BYTES = 4 << 10;

  /** As many fingerprints as fit in a frame's head, with room to spare. */
  static final int MAX_BODIES = 1024;

  private final long maxBytes;
  private final List<byte[]> unhashed = new ArrayList<>();
  private final Map<Fingerprint, byte[]> hashed = new HashMap<>();
  private long round;
  private long bytes;
  private int count;

  HeldBodies(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static Fingerprint fingerprint(byte[] body) {
    return new Fingerprint(body.length, Sha256.hexOf(body));
  }

  /** Keeps the body if there is room. Nothing is evicted, since the sender may count on it. */
  synchronized void keep(long bodyRound, byte[] body) {
    advanceTo(bodyRound);
    boolean fits = count < MAX_BODIES && bytes + body.length <= maxBytes;
    if (bodyRound == round && body.length >= MIN_BYTES && fits) {
      unhashed.add(body);
      bytes += body.length;
      count++;
    }
  }

  /** Forgets the bodies of earlier rounds. */
  synchronized void advanceTo(long laterRound) {
    if (laterRound <= round) return;
    round = laterRound;
    unhashed.clear();
    hashed.clear();
    bytes = 0;
    count = 0;
  }

  /** Hashes what has come since the last call, without holding up what is still arriving. */
  void hashNewBodies() {
    List<byte[]> bodies;
    long theirRound;
    synchronized (this) {
      bodies = List.copyOf(unhashed);
      theirRound = round;
      unhashed.clear();
    }
    for (byte[] body : bodies) {
      Fingerprint fingerprint = fingerprint(body);
      synchronized (this) {
        if (round == theirRound) hashed.put(fingerprint, body);
      }
    }
  }

  synchronized Packet.Holding announcement() {
    return new Packet.Holding(round, List.copyOf(hashed.keySet()));
  }

  synchronized byte @Nullable [] find(Fingerprint fingerprint) {
    return hashed.get(fingerprint);
  }
}
