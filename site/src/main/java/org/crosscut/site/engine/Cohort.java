package org.crosscut.site.engine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Halt;
import org.crosscut.bsp.Wires;
import org.crosscut.site.engine.Frame.Kind;

/**
 * The engine's end of one cohort of {@link Mates}. Its members are those with this rank's {@link
 * Part}, numbered from 0.
 *
 * <p>A message may be larger than a node's heap, so it passes through the nodes in pieces. The last
 * piece is the first that is not full.
 *
 * <pre>
 * Address = cohort:u16 rank:u16 step:u32
 * </pre>
 */
final class Cohort implements Wires {
  static final int PIECE_BYTES = 1 << 20;

  private final Pipe pipe;
  private final int run;
  private final Task task;
  private final int seated;
  private final List<Integer> founders;
  private final List<Integer> members;

  Cohort(Pipe pipe, int run, Task task, List<Integer> ranks) {
    this.pipe = pipe;
    this.run = run;
    this.task = task;
    this.seated = ranks.size();
    this.founders =
        IntStream.range(0, task.ranks())
            .filter(rank -> task.part() == Part.WHOLE || (rank == 0) == (task.rank() == 0))
            .boxed()
            .toList();
    this.members = founders.stream().filter(ranks::contains).toList();
  }

  @Override
  public long id() {
    return task.team();
  }

  @Override
  public int rank() {
    return members.indexOf(task.rank());
  }

  @Override
  public int size() {
    return members.size();
  }

  /** Members keep the parts that they had at first, and take the others in turn. */
  @Override
  public int hostOf(int part) {
    int host = firstHostOf(part);
    return host >= 0
        ? host
        : (int) IntStream.range(0, part).filter(other -> firstHostOf(other) < 0).count() % size();
  }

  private int firstHostOf(int part) {
    return members.indexOf(founders.get(part % founders.size()));
  }

  @Override
  public void send(int to, Message message) {
    long address = address(to) | message.step();
    byte[] body = message.body();
    for (long from = 0; from <= body.length; from += PIECE_BYTES) {
      Halt.check();
      byte[] piece =
          body.length < PIECE_BYTES
              ? body
              : Arrays.copyOfRange(
                  body, (int) from, (int) Math.min(body.length, from + PIECE_BYTES));
      pipe.post(new Frame(Kind.SEND_TO_RANK, run, address, "", piece));
    }
  }

  @Override
  public Message receive(int from) {
    List<byte[]> pieces = new ArrayList<>();
    Frame piece;
    do {
      piece = Pipe.await(pipe.begin(Frame.of(Kind.RECEIVE_FROM_RANK, run, address(from), "")));
      pieces.add(piece.body());
    } while (piece.body().length == PIECE_BYTES);
    if (pieces.size() == 1) return new Message((int) piece.number(), piece.body());
    ByteBuffer whole = ByteBuffer.allocate(pieces.stream().mapToInt(part -> part.length).sum());
    pieces.forEach(whole::put);
    return new Message((int) piece.number(), whole.array());
  }

  private long address(int member) {
    return (long) (seated << Short.SIZE | members.get(member)) << Integer.SIZE;
  }

  /** The node's end of a piece's way out. */
  static void forward(Frame piece, Mates mates) {
    mates.send(cohortIn(piece), rankIn(piece), new Message((int) piece.number(), piece.body()));
  }

  /** And of its way in. */
  static Frame fetch(Frame call, Mates mates) {
    Message piece = mates.receive(cohortIn(call), rankIn(call));
    return Frame.reply(piece.step(), piece.body());
  }

  private static int cohortIn(Frame frame) {
    return (int) (frame.number() >> (Integer.SIZE + Short.SIZE));
  }

  private static int rankIn(Frame frame) {
    return (char) (frame.number() >> Integer.SIZE);
  }
}
