package org.crosscut.protocol.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;

/**
 * A site with a real decider, and a model of the rest: a log that is durable but may lose, delay
 * and repeat what is proposed, and leaders that crash, or run on for a while after being deposed.
 */
abstract class SimulatedSite<S extends SiteState, E, R> {
  final Simulation world;
  final Scheduler time;
  final int site;
  final List<Leader> leaders = new ArrayList<>();
  S state;

  SimulatedSite(Simulation world, int site, S empty) {
    this.world = world;
    this.time = world.time;
    this.site = site;
    this.state = empty;
  }

  abstract Leader newLeader();

  abstract void commit(E event);

  @Nullable Leader leader() {
    return leaders.stream().filter(leader -> !leader.deposed).findFirst().orElse(null);
  }

  void elect() {
    if (leader() == null) {
      leaders.add(newLeader());
    }
  }

  /** The leader is replaced. If it was only paused or cut off, it acts on for a while. */
  void loseLeader(int lingerMillis, int electionMillis) {
    Leader old = leader();
    if (old != null) {
      old.deposed = true;
      time.after(lingerMillis, () -> leaders.remove(old));
      time.after(electionMillis, this::elect);
    }
  }

  void tick() {
    List.copyOf(leaders).forEach(Leader::step);
  }

  /** What a read would be told. Without a leader, nodes mark what they serve as stale. */
  boolean stale() {
    Leader leader = leader();
    return leader == null || leader.decider().health(state, time.now()).stale();
  }

  abstract class Leader implements Effects<E, R> {
    final long tenure = ++world.tenures;
    final long[] sent = new long[world.sites()];
    final long[] received = new long[world.sites()];
    final Map<AttemptId, Map<Integer, String>> inbox = new HashMap<>();
    S seen = state;
    boolean deposed;
    AttemptId computing = AttemptId.NONE;
    Work<R> work = new Work.Idle<>();

    abstract Decider<S> decider();

    /** Goes on with the computation, given the data that has come for its attempt. */
    abstract void compute(Map<Integer, String> data);

    void step() {
      if (!deposed) {
        seen = state;
      }
      if (work instanceof Work.Running) {
        compute(inbox.getOrDefault(computing, Map.of()));
      }
      decider().step(seen, time.now());
    }

    void loseWorker() {
      if (work instanceof Work.Running) {
        work = new Work.Lost<>("a worker died");
      }
    }

    @Override
    public void propose(E event) {
      for (int copies = world.copies(); copies > 0; copies--) {
        time.after(
            world.delayMillis(10),
            () -> {
              commit(event);
              tick();
            });
      }
    }

    @Override
    public void signal(int to, Signal message) {
      world.signal(site, to, message);
    }

    @Override
    public void start(RoundSpec spec, AttemptId attempt, long accounts) {
      computing = attempt;
      work = new Work.Running<>("begun");
    }

    @Override
    public void stop() {
      computing = AttemptId.NONE;
      work = new Work.Idle<>();
    }

    @Override
    public Work<R> work(AttemptId attempt) {
      return attempt.equals(computing) ? work : new Work.Idle<>();
    }

    @Override
    public long sharedVersion() {
      return seen.version();
    }

    @Override
    public ByteCounts meter() {
      return new ByteCounts(
          LongStream.of(sent).boxed().toList(), LongStream.of(received).boxed().toList());
    }
  }
}
