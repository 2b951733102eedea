package org.crosscut.bank.round.upload;

import org.crosscut.spectral.sparsify.boundary.Peers;

/** Prototype: opens the real exchanges with the peers to {@code ShareDump}. */
public final class PeerTape {
  public static Peers of(byte[] ghostBank, Post post) {
    return new OtherBanks(post.spec().hub(), post.bank(), ghostBank, post);
  }
}
