package org.crosscut.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that either does its work or throws. */
abstract class Action implements Callable<Integer> {
  @Spec private CommandSpec command;

  abstract void run(Terminal terminal) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (Terminal terminal = new Terminal(command)) {
      run(terminal);
      return ExitCode.OK;
    }
  }
}
