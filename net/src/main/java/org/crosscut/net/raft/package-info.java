/**
 * A site's replicated log. Apache Ratis elects, commits and writes the log; this package carries
 * its messages over the site's {@code Rpc}, and adds what Raft takes for granted: that a voter's
 * disk still holds what the voter promised.
 *
 * <ul>
 *   <li>For callers: {@code ReplicatedLog}, {@code Machine}, {@code LogConfig}, {@code
 *       Unavailable}. {@code Requests} takes appends and read barriers to the leader, by way of
 *       {@code Forwarder}. {@code Contact} knows whether this voter is current. {@code Vacancy}
 *       finds out why there is no leader.
 *   <li>Recovery: {@code Voter} is the life cycle. {@code VoterFolder}, {@code LogFiles} and {@code
 *       Segment} check and repair the disk. {@code Survey} decides from the voters' {@code Report}s
 *       when one may rejoin, and {@code Surveyor} collects them. A {@code Lineage} says which log a
 *       disk holds, or else its {@code Traits} do, and its {@code CommitMark} how much. {@code
 *       Forks} compares who wrote it, its {@code History}. A {@code LogTail} mends a garbled
 *       sector. A {@code Stamp} keeps different logs apart.
 *   <li>Ratis: {@code Replica} is one run of its server, set up by {@code RatisSettings}. {@code
 *       Applier}, {@code Transport} and {@code Appender} are its plug-ins. {@code Followers} is
 *       what a leader knows of the others, a {@code Pledge} what it may rely on, and {@code
 *       Resignation} unseats one in whose disk {@code DiskWatch} or {@code FolderProbes} finds
 *       fault. {@code ElectionPace} allows for slow votes, and {@code Backlog} bounds what a slow
 *       follower holds.
 *   <li>Compaction: {@code Compactor} decides when. {@code Checkpoint} is a manifest, {@code
 *       Checkpoints} their folder, and {@code CheckpointCopy} brings one to a lagging voter. The
 *       {@code Scrub} looks for rot in the latest.
 * </ul>
 */
package org.crosscut.net.raft;
