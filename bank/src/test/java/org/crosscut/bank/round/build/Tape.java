package org.crosscut.bank.round.build;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.crosscut.bsp.Team;

/** A rank that counts what it sends, and whose inputs are recorded or replayed. */
abstract class Tape implements Team {
  final CRC32C sent = new CRC32C();
  long sentBytes;
  int exchanges;

  void count(byte[] message) {
    sent.update(message);
    sentBytes += message.length;
  }

  void count(byte[][] toEachRank) {
    exchanges++;
    for (int other = 0; other < size(); other++) {
      count(other == rank() ? new byte[0] : toEachRank[other]);
    }
  }

  /** Passes messages on to a real team. */
  static final class Recorder extends Tape {
    private final Team team;
    private final ByteArrayOutputStream received = new ByteArrayOutputStream();

    Recorder(Team team) {
      this.team = team;
    }

    /** Records an input that no rank sent. */
    byte[] note(byte[] input) {
      try {
        new DataOutputStream(received).writeInt(input.length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      received.writeBytes(input);
      return input;
    }

    void save(Path file) throws IOException {
      Files.write(file, received.toByteArray());
    }

    @Override
    public int rank() {
      return team.rank();
    }

    @Override
    public int size() {
      return team.size();
    }

    @Override
    public byte[][] exchange(byte[][] toEachRank) {
      count(toEachRank);
      byte[][] arrived = team.exchange(toEachRank);
      Arrays.stream(arrived).forEach(this::note);
      return arrived;
    }

    @Override
    public void send(int rank, byte[] message) {
      count(message);
      team.send(rank, message);
    }

    @Override
    public byte[] receive(int rank) {
      return note(team.receive(rank));
    }
  }

  /** Stands for all other ranks. It holds no more than one superstep's messages, as they would. */
  static final class Player extends Tape {
    private final int rank;
    private final int size;
    private final DataInputStream in;

    Player(int rank, int size, Path file) throws IOException {
      this.rank = rank;
      this.size = size;
      this.in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    }

    byte[] next() {
      try {
        byte[] input = new byte[in.readInt()];
        in.readFully(input);
        return input;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public int rank() {
      return rank;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public byte[][] exchange(byte[][] toEachRank) {
      count(toEachRank);
      byte[][] arrived = new byte[size][];
      Arrays.setAll(arrived, _ -> next());
      Reference.reachabilityFence(toEachRank);
      return arrived;
    }

    @Override
    public void send(int rank, byte[] message) {
      count(message);
    }

    @Override
    public byte[] receive(int rank) {
      return next();
    }
  }
}
