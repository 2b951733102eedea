package org.crosscut.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.crosscut.bank.node.BankNode;
import org.crosscut.base.Errors;
import org.crosscut.hub.groups.Workshop;
import org.crosscut.hub.node.HubNode;
import org.crosscut.node.inprocess.Rehearsal;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.site.engine.Computation;
import org.crosscut.site.engine.Rank;
import org.crosscut.site.engine.Ranks;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Where an engine's process begins: {@code EngineMain [BANK STANDING IS_VOTER]}. */
public final class EngineMain {
  private EngineMain() {}

  /** An engine keeps nothing, so however it ends, it just halts. */
  public static void main(String[] arguments) {
    Errors.endProcessWith(_ -> Runtime.getRuntime().halt(1));
    offerToDieFirst();
    try {
      Ranks.serve(
          new Program(
              arguments.length == 0
                  ? null
                  : new Bank(
                      arguments[0], Path.of(arguments[1]), Boolean.parseBoolean(arguments[2])),
              new Workshop()));
      Runtime.getRuntime().halt(0);
    } catch (IOException | RuntimeException | Error e) {
      LoggerFactory.getLogger(EngineMain.class).error("The engine cannot go on", e);
      Runtime.getRuntime().halt(1);
    }
  }

  /** Has Linux kill this process, and not a voter, if the machine runs out of memory. */
  private static void offerToDieFirst() {
    try {
      Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000", StandardOpenOption.WRITE);
    } catch (IOException _) {
      // Other systems have no such file.
    }
  }

  private record Bank(String name, Path standing, boolean isVoter) {}

  private record Program(@Nullable Bank bank, Workshop groups) implements Ranks.Program {
    @Override
    public Computation begin(RoundSpec spec) {
      return bank == null
          ? HubNode.computation(spec, groups)
          : BankNode.computation(
              spec, spec.banks().indexOf(bank.name), bank.standing, bank.isVoter);
    }

    @Override
    public byte[] prepare(byte[] order, Rank.Voters voters) {
      return bank == null ? groups.run(order, voters) : BankNode.prepare(order, voters);
    }

    @Override
    public void rehearse(boolean inTeams) {
      new Rehearsal(bank == null, inTeams)
          .run(Path.of(System.getProperty("java.io.tmpdir"), "rehearsal"));
    }
  }
}
