package org.crosscut.bank.round.upload;

import java.util.Arrays;
import java.util.Objects;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.GhostClasses;
import org.crosscut.spectral.sparsify.Prepared;
import org.crosscut.spectral.sparsify.Sampling;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.jspecify.annotations.Nullable;

/** From a share to its upload: resistances, classes, the sample and its coding. All collective. */
public final class Sparsifying {
  private @Nullable Prepared prepared;

  /** Estimates the resistances, which needs no peer. */
  public Sparsifying(RoundSpec spec, int bank, Share share) {
    long seed = Hashing.mix(spec.seed(), bank);
    prepared =
        Sparsifier.prepare(share.graph(), share.ghostBank(), spec.hub(), spec.epsilon(), seed);
  }

  /** Uses the resistances up. The inner edges are drawn while the classes travel. */
  public void upload(Post post) {
    Uploading uploading = new Uploading(post);
    sendClasses(post, Objects.requireNonNull(prepared).classes());
    uploading.begin();
    Sampling sampling = prepared.begin();
    prepared = null;
    uploading.conclude(sampling.finish(receiveClasses(post), uploading::sendAhead));
  }

  /** Tells each peer the classes of the accounts that it pays. */
  private static void sendClasses(Post post, byte[] classes) {
    RowMap map = post.map();
    int[] byVertex = new int[classes.length];
    Arrays.setAll(byVertex, v -> classes[v] & 0xff);
    int[] asPaid =
        map.toPaid(map.fromVertices(byVertex, map.seats().table(Sparsifier.NO_CLASS & 0xff)));
    post.sendToPeers(
        map.paid(),
        GhostClasses.TOPIC,
        piece -> new GhostClasses(post.cut(), narrow(piece.of(asPaid))).encode());
  }

  /** By owned vertex, a ghost's class. */
  private static byte[] receiveClasses(Post post) {
    RowMap map = post.map();
    int[] bySeat = map.seats().table(Sparsifier.NO_CLASS & 0xff);
    post.receiveFromPeers(
        map.seats(),
        GhostClasses.TOPIC,
        (piece, message) -> {
          GhostClasses answer = GhostClasses.decode(message, piece.size());
          long cut = post.cuts().get(piece.peer());
          if (answer.cut() != cut) {
            throw new FormatException(
                "expected bank %d's classes at cut %d, found cut %d"
                    .formatted(piece.peer(), cut, answer.cut()));
          }
          for (int i = 0; i < piece.size(); i++) {
            bySeat[piece.from() + i] = answer.classes()[i] & 0xff;
          }
        });
    return narrow(map.toVertices(bySeat));
  }

  /** The lowest byte of each number. */
  public static byte[] narrow(int[] numbers) {
    byte[] bytes = new byte[numbers.length];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) numbers[i];
    }
    return bytes;
  }
}
