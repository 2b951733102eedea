package org.crosscut.net.raft;

/** What a voter does with one of its folders, and so what a fault there means. */
public enum FolderUse {
  /** Its files must survive a power cut. */
  SYNCED,
  /** Its owner makes it whenever it is missing, and does without what was in it. */
  REMADE,
  /** Rounds and ingest go on without it, so its faults are only told. */
  OPTIONAL
}
