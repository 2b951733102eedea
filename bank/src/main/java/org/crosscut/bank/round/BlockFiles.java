package org.crosscut.bank.round;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.base.Aside;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.jspecify.annotations.Nullable;

/**
 * The files of {@link KeptBlocks} that a round leaves to the next: new ones if it found its blocks
 * itself, and otherwise those that it was given.
 */
final class BlockFiles implements AutoCloseable {
  private final Team team;
  private final List<String> given;
  private final @Nullable Aside<String> storing;

  /** Starts to store this rank's file. */
  BlockFiles(Team team, Brief brief, BuiltShare built, Voters voters) {
    byte[] file = built.foundBlocks();
    this.team = team;
    this.given = brief.blocks();
    this.storing =
        file == null ? null : new Aside<>("blocks", () -> voters.store(team.rank(), file));
  }

  /** Right at rank 0. Collective. */
  List<String> await() {
    if (storing == null) {
      return given;
    }
    byte[][] names = Collectives.gather(team, storing.await().getBytes(UTF_8));
    return Stream.of(names).map(name -> new String(name, UTF_8)).toList();
  }

  @Override
  public void close() {
    if (storing != null) storing.close();
  }
}
