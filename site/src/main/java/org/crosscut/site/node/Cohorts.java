package org.crosscut.site.node;

import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.Aborted;
import org.crosscut.bsp.Wires.Message;
import org.crosscut.net.mesh.Mesh;
import org.crosscut.net.mesh.MeshWires;
import org.crosscut.net.mesh.Seat;
import org.crosscut.site.engine.Mates;
import org.crosscut.site.node.Orders.Plan;

/** A seat's {@link Mates} at its node. To the mesh, each cohort is a team of its own. */
final class Cohorts implements Mates {
  private static final String ENDED = "a rank has left the team";

  private record Present(List<Integer> ranks, MeshWires wires) {}

  private final Mesh mesh;
  private final Seat seat;
  private final int ranks;
  private final long id;
  private volatile Present present;
  private IntConsumer listener = _ -> {};
  private boolean closed;

  Cohorts(Mesh mesh, Plan plan, Seat seat) {
    this.mesh = mesh;
    this.seat = seat;
    this.ranks = plan.ranks();
    this.present = join(plan);
    this.id = present.wires.id();
  }

  private Present join(Plan plan) {
    List<Integer> seated = seated(plan);
    return new Present(
        seated,
        plan.hasSpeaker()
            ? mesh.joinOnce(plan.team() + "/" + seated.size(), ranks, seat)
            : mesh.join(plan.team(), ranks, seat));
  }

  private static List<Integer> seated(Plan plan) {
    return plan.seats().stream().map(Seat::rank).distinct().toList();
  }

  synchronized void follow(Plan newest) {
    Present last = present;
    if (!closed && seated(newest).size() < last.ranks.size()) {
      // In this order, a rank whose wait fails finds the next cohort.
      present = join(newest);
      last.wires.close(ENDED);
      listener.accept(present.ranks.size());
    }
    present.wires.reseat(newest.seats());
  }

  /** Those of the present cohort. */
  MeshWires wires() {
    return present.wires;
  }

  synchronized void close(String reason) {
    closed = true;
    present.wires.close(reason);
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public int rank() {
    return seat.rank();
  }

  @Override
  public int ranks() {
    return ranks;
  }

  @Override
  public List<Integer> cohort() {
    return present.ranks;
  }

  @Override
  public synchronized void watch(IntConsumer onSize) {
    listener = onSize;
    listener.accept(present.ranks.size());
  }

  @Override
  public void send(int cohort, int to, Message message) {
    try {
      wiresOf(cohort).send(to, message);
    } catch (Aborted e) {
      if (cohort == present.ranks.size()) throw e;
    }
  }

  @Override
  public Message receive(int cohort, int from) {
    return wiresOf(cohort).receive(from);
  }

  private MeshWires wiresOf(int cohort) {
    Present now = present;
    if (cohort != now.ranks.size()) throw new Aborted(ENDED);
    return now.wires;
  }
}
