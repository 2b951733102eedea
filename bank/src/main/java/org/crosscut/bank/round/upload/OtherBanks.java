package org.crosscut.bank.round.upload;

import java.util.Arrays;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.wire.GhostClasses;
import org.crosscut.spectral.sparsify.boundary.Peers;

/** The sparsifier's two exchanges with the other banks. */
record OtherBanks(int banks, int self, byte[] ghostBank, Post post) implements Peers {
  @Override
  public int rows() {
    return post.map().slots();
  }

  @Override
  public int[] paid(int peer) {
    return post.map().paidSlots(peer);
  }

  @Override
  public byte[][] swapSupport(byte[] byVertex) {
    post.sendTwice(
        post.ghostPieces(),
        GhostClasses.SUPPORT_TOPIC,
        piece -> {
          byte[] codes = new byte[piece.size()];
          int[] ghosts = post.ghosts(piece);
          for (int i = 0; i < codes.length; i++) codes[i] = byVertex[ghosts[i]];
          return new GhostClasses(post.cut(), codes).encode(post.spec().level());
        });
    byte[][] byPeer = new byte[banks][];
    Arrays.setAll(byPeer, peer -> new byte[paid(peer).length]);
    post.receive(
        post.paidPieces(),
        GhostClasses.SUPPORT_TOPIC,
        (piece, message) ->
            System.arraycopy(
                open(post, piece, message), 0, byPeer[piece.site()], piece.from(), piece.size()));
    return byPeer;
  }

  @Override
  public byte[] swapClasses(byte[] byRow) {
    post.sendTwice(
        post.paidPieces(),
        GhostClasses.TOPIC,
        piece -> {
          int[] rows = post.map().paidSlots(piece.site());
          byte[] classes = new byte[piece.size()];
          for (int i = 0; i < classes.length; i++) classes[i] = byRow[rows[piece.from() + i]];
          return new GhostClasses(post.cut(), classes).encode(post.spec().level());
        });

    byte[] byVertex = new byte[post.map().vertices()];
    post.receive(
        post.ghostPieces(),
        GhostClasses.TOPIC,
        (piece, message) -> {
          byte[] classes = open(post, piece, message);
          int[] ghosts = post.ghosts(piece);
          for (int i = 0; i < classes.length; i++) byVertex[ghosts[i]] = classes[i];
        });
    return byVertex;
  }

  private static byte[] open(Post post, Post.Piece piece, byte[] message) {
    GhostClasses told = GhostClasses.decode(message, piece.size());
    long cut = post.map().cuts().get(piece.site());
    if (told.cut() != cut) {
      throw new FormatException(
          "expected bank %d's classes at cut %d, found cut %d"
              .formatted(piece.site(), cut, told.cut()));
    }
    return told.classes();
  }
}
