package org.crosscut.node;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.crosscut.bank.node.BankNode;
import org.crosscut.base.Errors;
import org.crosscut.base.codec.UnsupportedFormat;
import org.crosscut.hub.node.HubNode;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.engine.Engine;
import org.crosscut.site.keys.BankSecret;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Where a node's process begins: {@code ProcessMain CONFIG}. */
public final class ProcessMain {
  /** Set on a process that must end when its standard input does, as when its parent dies. */
  public static final String OWNED_PROPERTY = "crosscut.owned";

  private ProcessMain() {}

  public static void main(String[] arguments) {
    run(() -> startNode(Path.of(arguments[0])));
  }

  /** Starts this process's only job, and runs it until the process is told to end. */
  public static void run(Callable<?> start) {
    if (Boolean.getBoolean(OWNED_PROPERTY)) {
      Thread.ofPlatform().daemon().name("parent-watch").start(ProcessMain::haltWithParent);
    }
    try {
      start.call();
      Thread.currentThread().join();
    } catch (Exception failure) {
      // The last line is the one that the starting command shows.
      LoggerFactory.getLogger(ProcessMain.class).error("Cannot start", failure);
      System.err.println(failure);
      System.exit(1);
    }
  }

  /** Runs a node until the process is told to end. */
  public static void runNode(Path configFile) throws IOException, InterruptedException {
    startNode(configFile);
    Thread.currentThread().join();
  }

  /** Has the service closed when the process ends. */
  public static <T extends AutoCloseable> T closeAtExit(T service) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> close(service), "shutdown"));
    return service;
  }

  /** At a bank's voter this never returns, but throws if the others have another secret. */
  private static Node startNode(Path configFile) throws IOException, InterruptedException {
    Outlet messages = new Outlet(System.err);
    System.setErr(new PrintStream(messages, true, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(messages::drain, "last-words"));
    Errors.endProcessWith(
        cause -> halt(messages, "The node exits, since it cannot go on after " + cause));
    UnsupportedFormat.onStored(refusal -> halt(messages, refusal.getMessage()));
    // The first virtual thread starts a helper of the JDK's, and none works ever after if that
    // fails.
    Thread.startVirtualThread(() -> {}).join();
    NodeConfig config = NodeConfig.read(configFile);
    boolean hub = config.hub().isPresent();
    BankSecret secret = hub || !config.self().voter() ? null : BankSecret.read(config);
    Engine.Launch engine = JvmOptions.engine(config);
    Node node = closeAtExit(hub ? HubNode.start(config, engine) : BankNode.start(config, engine));
    node.removal()
        .thenAccept(notice -> Thread.ofPlatform().name("removal").start(() -> leave(notice)));
    if (!JvmOptions.givenForEngine().isEmpty()) node.engine().doubt();
    Preparation.schedule(node);
    if (secret != null) {
      secret.guard(node);
    }
    return node;
  }

  /** Stops as on SIGTERM, so that calls under way are answered. */
  private static void leave(String notice) {
    System.err.println(notice);
    System.exit(0);
  }

  /** Neither closes nor unwinds, since either could write to the disk. */
  private static void halt(Outlet messages, @Nullable String why) {
    System.err.println(why);
    messages.drain();
    Runtime.getRuntime().halt(1);
  }

  private static void close(AutoCloseable service) {
    try {
      service.close();
    } catch (Exception failure) {
      LoggerFactory.getLogger(ProcessMain.class).warn("Did not stop cleanly", failure);
    }
  }

  private static void haltWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException failure) {
      LoggerFactory.getLogger(ProcessMain.class).warn("Lost the pipe from the parent", failure);
    }
    Runtime.getRuntime().halt(1);
  }
}
