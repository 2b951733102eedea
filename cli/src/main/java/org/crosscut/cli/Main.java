package org.crosscut.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.crosscut.base.Refusal;
import org.crosscut.base.Release;
import org.crosscut.client.Failure;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code crosscut} command. A command fails by throwing; the reason is printed here. */
@Command(
    name = "crosscut",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    usageHelpWidth = 100,
    sortOptions = false,
    abbreviateSynopsis = true,
    footerHeading = "%nExamples:%n",
    description = "Clusters a payments graph that is split among banks, without pooling it.",
    footer = {
      "  crosscut demo",
      "  crosscut run transfers/ --k 100 --out result/",
      "  crosscut help ingest"
    },
    subcommands = {
      DemoCommand.class,
      RunCommand.class,
      UpCommand.class,
      DownCommand.class,
      StatusCommand.class,
      InspectCommand.class,
      DeclareCommand.class,
      IngestCommand.class,
      ConsumeCommand.class,
      RoundCommand.class,
      CancelCommand.class,
      TimelineCommand.class,
      ExportCommand.class,
      TraceCommand.class,
      ReconcileCommand.class,
      StartCommand.class,
      LinkCommand.class,
      ReplaceCommand.class,
      AdmitCommand.class,
      LeaveCommand.class,
      PromoteCommand.class,
      LevelCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      OverruleCommand.class,
      AcceptLossCommand.class,
      RotateTokenCommand.class,
      RenewCommand.class,
      AddVoterCommand.class,
      RemoveVoterCommand.class,
      MoveVoterCommand.class,
      AddWorkersCommand.class,
      RetireCommand.class,
      PlanCommand.class,
      HostsCommand.class,
      TrustCommand.class,
      NodeCommand.class,
      GenerateCommand.class,
      FeedCommand.class,
      ScoreCommand.class,
      CentralCommand.class,
      VerifyCommand.class,
      TableCommand.class,
      BenchCommand.class,
      FaultsCommand.class,
      HelpCommand.class,
    })
public final class Main {
  private static final int FAILED = 1;

  private Main() {}

  public static void main(String[] arguments) {
    // Numbers read the same in every message, whatever the machine's language.
    Locale.setDefault(Locale.ROOT);
    System.exit(commandLine().execute(arguments));
  }

  /** The whole command line, whose {@code execute} returns the exit code. */
  public static CommandLine commandLine() {
    return Converters.register(new CommandLine(new Main()))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((problem, _) -> reportUsage(problem))
        .setExecutionStrategy(Main::execute)
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command));
  }

  private static int execute(CommandLine.ParseResult parsed) {
    try {
      return new CommandLine.RunLast().execute(parsed);
    } catch (OutOfMemoryError failure) {
      return report(failure, parsed.commandSpec().commandLine());
    }
  }

  private static int reportUsage(ParameterException problem) {
    CommandLine command = problem.getCommandLine();
    command.getErr().println("crosscut: " + problem.getMessage());
    UnmatchedArgumentException.printSuggestions(problem, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  private static int report(Throwable failure, CommandLine command) {
    command.getErr().println("crosscut: " + describe(failure));
    if (System.getenv("CROSSCUT_TRACE") != null) {
      failure.printStackTrace(command.getErr());
    }
    command.getErr().flush();
    return FAILED;
  }

  private static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return switch (failure) {
      case UncheckedIOException _, CompletionException _, ExecutionException _ when cause != null ->
          describe(cause);
      case NoSuchFileException missing -> missing.getFile() + " does not exist.";
      case AccessDeniedException denied -> "permission denied: " + denied.getFile();
      case FileAlreadyExistsException taken -> taken.getFile() + " exists and is not a folder.";
      case OutOfMemoryError _ -> "out of memory. Allow more, as in CROSSCUT_OPTS=-Xmx16g.";
      case Failure _, Refusal _, IllegalArgumentException _, IOException _
          when failure.getMessage() != null ->
          String.valueOf(failure.getMessage());
      default -> failure + " (CROSSCUT_TRACE=1 shows where)";
    };
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"crosscut " + Release.VERSION};
    }
  }
}
