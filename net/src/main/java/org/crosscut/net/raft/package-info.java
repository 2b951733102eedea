/**
 * A site's replicated log: Raft, and what Raft takes for granted, that a voter's disk still holds
 * what the voter promised.
 *
 * <p>Callers use {@code ReplicatedLog}, {@code Machine} and {@code LogConfig}.
 *
 * <p>The core decides, and has no thread, clock, socket or file. It acts in turns, on a {@code
 * Host} and a {@code Storage}, and speaks in {@code Message}s. The tests run it in a simulation.
 *
 * <ul>
 *   <li>{@code Voter} is the life cycle.
 *   <li>Raft: a {@code Replica} is one {@code Run} of it, on its {@code Entries}. It has an {@code
 *       Election}, and perhaps a {@code Leadership} with a {@code Follower} for each other voter.
 *       {@code Contact} knows whether it is current, and {@code Backlog} slows it to its machine.
 *   <li>Recovery: {@code Survey} decides from the voters' {@code Report}s when one may rejoin, and
 *       {@code Surveyor} collects them. A {@code Lineage} says which log a disk holds, or else its
 *       {@code Traits} do. {@code Forks} compares who wrote it, its {@code History}. A {@code
 *       Stamp} keeps different logs apart. {@code Neighbours} notices that a voter is gone, and
 *       {@code Bonds} then let the other two restart without it.
 * </ul>
 *
 * <p>The shell does the I/O.
 *
 * <ul>
 *   <li>{@code LiveVoter} runs the core on a {@code LiveHost}. {@code Requests} takes appends and
 *       read barriers to the leader, by way of {@code Forwarder}.
 *   <li>{@code DiskStorage} is a {@code VoterFolder} and a machine. {@code LogFiles} checks and
 *       repairs the {@code Segment}s, and {@code LogWriter} adds to them. The {@code CommitMark}
 *       says how much they must hold, and a {@code LogTail} mends a garbled sector. {@code
 *       DiskWatch} and {@code FolderProbes} find fault with the disk.
 *   <li>{@code Applier} feeds the machine, and {@code Custody} never empties it of a last copy.
 *   <li>Compaction: {@code Compactor} decides when. {@code Checkpoint} is a manifest, {@code
 *       Checkpoints} their folder, and {@code CheckpointCopy} brings one to a lagging voter. The
 *       {@code Scrub} looks for rot in the latest.
 * </ul>
 */
package org.crosscut.net.raft;
