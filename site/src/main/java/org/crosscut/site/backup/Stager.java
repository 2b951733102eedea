package org.crosscut.site.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.crosscut.base.Release;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.Disk;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Role;
import org.crosscut.site.node.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's answer to each {@link Order}. Large files are only linked, so ingest waits no longer
 * than for any checkpoint. The links go once the command has ended, however it did.
 */
public final class Stager {
  private static final Logger LOG = LoggerFactory.getLogger(Stager.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** At the top of the data folder. Drafts, probes and captures have other characters. */
  private static final Pattern NOTE = Pattern.compile("[a-z]+");

  private final Voter<?, ?, ?> voter;
  private final Role<?, ?, ?> role;
  private final Path data;

  private Stager(Voter<?, ?, ?> voter, Role<?, ?, ?> role) {
    this.voter = voter;
    this.role = role;
    // The folder may be a link, which a listing would not follow.
    this.data = Path.of(voter.node().config().data(), ".");
  }

  public static void start(Voter<?, ?, ?> voter, Role<?, ?, ?> role) {
    voter.node().repeat("backups", LOOK_EVERY, new Stager(voter, role)::look);
  }

  private void look() {
    try {
      for (Order order :
          Disk.list(data).stream().flatMap(file -> Order.of(file).stream()).distinct().toList()) {
        if (!order.stands()) {
          order.clear();
        } else if (!order.isAnswered()) {
          answer(order);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("cannot look for orders of backups: {}", e.toString());
    }
  }

  private void answer(Order order) throws IOException {
    Path draft = Disk.draftOf(order.staged());
    try {
      Disk.deleteTree(draft);
      stage(Files.createDirectory(draft), () -> isAwaited(order));
      Files.move(draft, order.staged());
      LOG.info("gave a backup");
    } catch (IOException | Unavailable e) {
      LOG.warn("cannot give a backup", e);
      Disk.write(order.failure(), String.valueOf(e.getMessage()).getBytes(UTF_8));
    }
  }

  private static boolean isAwaited(Order order) {
    try {
      Files.write(order.pulse(), new byte[0]);
      return order.stands();
    } catch (IOException e) {
      return false;
    }
  }

  private void stage(Path into, BooleanSupplier awaited) throws IOException {
    Instant at = Instant.now();
    // The checkpoint's state lies between these two, and a file may be freed while it is taken.
    linkStoredFiles(into, awaited);
    Map<String, String> sums = new TreeMap<>();
    voter
        .log()
        .linkInto(into.resolve(NodeConfig.LOG_FOLDER), awaited)
        .forEach((file, digest) -> sums.put(into.relativize(file).toString(), digest));
    for (Path file : linkStoredFiles(into, awaited)) {
      sums.put(into.relativize(file).toString(), String.valueOf(file.getFileName()));
    }
    for (Path file : Disk.list(data)) {
      if (Files.isRegularFile(file) && NOTE.matcher(data.relativize(file).toString()).matches()) {
        keep(file, into, false);
      }
    }
    for (Path file : Backup.filesUnder(data.resolve("audit"))) keep(file, into, true);
    role.amendBackup(into);
    NodeConfig config = voter.node().config();
    new Backup(config.site(), config.name(), at, Release.VERSION, voter.level().current(), 0, 0)
        .write(into);
    Sums.write(into, sums);
  }

  /** A clustering's file that no voter has is lost already, which is no reason to risk the rest. */
  private List<Path> linkStoredFiles(Path into, BooleanSupplier awaited) throws IOException {
    Path folder = Files.createDirectories(into.resolve("files"));
    for (String name : voter.state().files()) {
      if (!awaited.getAsBoolean()) throw new Unavailable("it was stopped");
      if (Files.exists(folder.resolve(name))) continue;
      boolean lost = voter.files().fetch(name) && !voter.files().holds(name);
      if (!lost) Files.createLink(folder.resolve(name), voter.files().get(name));
    }
    return Disk.list(folder);
  }

  private void keep(Path file, Path into, boolean linked) throws IOException {
    Path target = into.resolve(data.relativize(file));
    Files.createDirectories(Disk.parent(target));
    try {
      var _ =
          linked ? Files.createLink(target, file) : Files.write(target, Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      LOG.debug("{} has just been deleted", file);
    }
  }
}
