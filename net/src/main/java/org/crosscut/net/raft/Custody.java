package org.crosscut.net.raft;

import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only caller of {@link Machine#restore}. The log behind a checkpoint is deleted, so once that
 * checkpoint is lost the machine may hold the last copy. It is then saved, or left alone until
 * another voter is known to have as much, or set aside. It is never just emptied.
 */
final class Custody {
  private static final Logger LOG = LoggerFactory.getLogger(Custody.class);

  private final Machine machine;
  private final Checkpoints checkpoints;
  private final VoterFolder folder;

  /** What the machine has applied, unless that has been set aside. */
  private History held = History.NONE;

  private Lineage lineage = Lineage.NONE;
  private boolean fitToSave;

  Custody(Machine machine, Checkpoints checkpoints, VoterFolder folder) {
    this.machine = machine;
    this.checkpoints = checkpoints;
    this.folder = folder;
  }

  /** Takes the machine back from a run. One that has thrown may hold half of one more entry. */
  void takeBack(History applied, Lineage of, boolean sound) {
    held = applied;
    lineage = of;
    fitToSave = sound;
  }

  /** Says that the folder is now another, whose own contents must not be overwritten. */
  void folderWasSwapped() {
    fitToSave = false;
  }

  /** Whether the machine has applied entries that are not among these. */
  boolean holdsMoreThan(History other) {
    return other.lacksCommittedOf(held);
  }

  /** Makes the machine's state the latest checkpoint, if that can be done. */
  boolean save() {
    if (!fitToSave) return false;
    try {
      checkpoints.take(machine, held);
      LOG.warn("saved the state up to entry {} anew, since the disk had lost it", held.lastIndex());
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot save the state up to entry {} yet, and keeps it", held.lastIndex(), e);
      return false;
    }
  }

  /** Writes the state into a folder that can take the place of the voter's own. */
  void setAside() throws IOException {
    Path aside = folder.newAside("entry-" + held.lastIndex());
    VoterFolder.writeLineage(aside, lineage);
    new Checkpoints(aside).take(machine, held);
    LOG.warn(
        "no disk has the entries up to {}, so set their state aside in {}", held.last(), aside);
    held = History.NONE;
  }

  /** Puts the machine into the latest checkpoint's state, giving up what it holds. */
  void restore() throws IOException {
    held = History.NONE;
    fitToSave = false;
    checkpoints.restore(machine);
  }
}
