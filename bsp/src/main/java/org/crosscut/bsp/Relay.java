package org.crosscut.bsp;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.Refusal;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Segments;

/** Moves lists of messages to and from rank 0. Its own are not copied. All are collective. */
public final class Relay {

  private Relay() {}

  /** At rank 0, every rank's messages in rank order; elsewhere, none. */
  public static List<byte[]> gather(Team team, List<byte[]> messages) {
    List<byte[]> all = new ArrayList<>();
    gather(team, messages, all::add);
    return all;
  }

  /** The same, but rank 0 gives each message to {@code sink} as soon as it has it. */
  public static void gather(Team team, List<byte[]> messages, Consumer<byte[]> sink) {
    if (team.rank() > 0) {
      team.send(0, bundle(messages));
      return;
    }
    messages.forEach(sink);
    for (int rank = 1; rank < team.size(); rank++) {
      unbundle(team.receive(rank)).forEach(sink);
    }
  }

  /** Those of rank 0's messages, in order, for whose place {@code rankOf} names this rank. */
  public static List<byte[]> scatter(Team team, List<byte[]> messages, IntUnaryOperator rankOf) {
    return multicast(team, messages, place -> new int[] {rankOf.applyAsInt(place)});
  }

  /** As {@link #scatter}, where a message may be for several ranks or none. */
  public static List<byte[]> multicast(
      Team team, List<byte[]> messages, IntFunction<int[]> ranksOf) {
    if (team.rank() > 0) {
      return unbundle(team.receive(0));
    }
    List<List<byte[]>> byRank = new ArrayList<>();
    for (int rank = 0; rank < team.size(); rank++) {
      byRank.add(new ArrayList<>());
    }
    for (int place = 0; place < messages.size(); place++) {
      for (int rank : ranksOf.apply(place)) {
        byRank.get(rank).add(messages.get(place));
      }
    }
    for (int rank = 1; rank < team.size(); rank++) {
      team.send(rank, bundle(byRank.get(rank)));
    }
    return byRank.getFirst();
  }

  /** Rank 0's messages. */
  public static List<byte[]> broadcast(Team team, List<byte[]> messages) {
    return unbundle(Collectives.broadcast(team, bundle(messages)));
  }

  /** Runs a check on rank 0. If it throws a {@link Refusal}, every rank throws one like it. */
  public static void checkAtRankZero(Team team, Runnable check) {
    ByteWriter verdict = new ByteWriter();
    try {
      if (team.rank() == 0) {
        check.run();
      }
    } catch (Refusal refusal) {
      verdict.writeString(String.valueOf(refusal.getMessage()));
    }
    byte[] reason = Collectives.broadcast(team, verdict.toArray());
    if (reason.length > 0) {
      throw new Refusal(new ByteReader(reason).readString());
    }
  }

  private static byte[] bundle(List<byte[]> messages) {
    return Segments.write(new ByteWriter(), messages).toArray();
  }

  private static List<byte[]> unbundle(byte[] bundle) {
    return Segments.read(new ByteReader(bundle));
  }
}
