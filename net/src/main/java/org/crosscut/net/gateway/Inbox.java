package org.crosscut.net.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.crosscut.net.gateway.Packet.Chunk;
import org.crosscut.net.gateway.Packet.Fingerprint;
import org.crosscut.net.gateway.Packet.Label;
import org.crosscut.protocol.control.AttemptId;
import org.crosscut.protocol.control.Letters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One site's messages in one round. They stay until it ends, for any rank of any attempt to read.
 * No lock that the round's control needs is held while the disk is used.
 */
final class Inbox {
  /** A disk that loses one body more often is given up, since each time costs the link's bytes. */
  static final int MOST_LOSSES = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);
  private static final int NO_READER = 0;
  private static final long ASK_AGAIN_MILLIS = 1000;

  /** Sees each message that arrives at this node, and may ask for its bytes. */
  interface Witness {
    void saw(AttemptId attempt, String topic, Capture.Content body);
  }

  private final long round;
  private final Spool spool;
  private final Witness witness;
  private final Assembler assembler;
  private final Letters<Fingerprint> letters = new Letters<>();

  /** By topic, so that a message wakes only the ranks that wait for it. */
  private final Map<String, CountDownLatch> awaited = new HashMap<>();

  private int reader = NO_READER;
  private volatile @Nullable IOException failure;

  Inbox(long round, Path folder, Witness witness) {
    this.round = round;
    this.spool = new Spool(folder);
    this.witness = witness;
    this.assembler = new Assembler(spool, this::file);
  }

  long round() {
    return round;
  }

  Assembler assembler() {
    return assembler;
  }

  /**
   * Lets this attempt read, and no other.
   *
   * @return whether chunks were dropped because the disk failed, and must be asked for again
   */
  synchronized boolean begin(int attempt, int since) {
    boolean dropped = failure != null;
    failure = null;
    reader = attempt;
    letters.begin(since);
    wakeAll();
    return dropped;
  }

  synchronized void end(int attempt) {
    if (reader == attempt) {
      reader = NO_READER;
      wakeAll();
    }
  }

  synchronized void discard() {
    end(reader);
    spool.discard();
  }

  synchronized Letters.Use use() {
    return letters.use();
  }

  void accept(Chunk chunk) {
    try {
      if (failure == null) assembler.accept(chunk);
    } catch (IOException e) {
      failure = e;
      wakeAll();
    }
  }

  /**
   * Waits for a message, and returns null if the attempt ends first.
   *
   * @throws IOException if the disk has failed
   */
  @Nullable Fingerprint take(int attempt, String topic) throws IOException, InterruptedException {
    while (true) {
      CountDownLatch news;
      synchronized (this) {
        if (reader != attempt) return null;
        IOException failed = failure;
        if (failed != null) throw failed;
        Fingerprint body = letters.take(topic);
        if (body != null) return body;
        news = newsOf(topic);
      }
      news.await();
    }
  }

  /**
   * The same, with the body. One that went to a porter or went bad is asked for, until it comes.
   */
  byte @Nullable [] receive(int attempt, String topic, Consumer<Packet.Lost> ask)
      throws IOException, InterruptedException {
    for (Fingerprint body; (body = take(attempt, topic)) != null; ) {
      CountDownLatch news = newsOf(topic);
      Consumer<Fingerprint> want =
          one -> ask.accept(new Packet.Lost(round, one, assembler.losses(one)));
      // What is asked for last leaves first.
      assembler.wantedAfter(body).reversed().forEach(want);
      byte[] bytes = readUnlessLost(body);
      if (bytes != null) return bytes;
      want.accept(body);
      var _ = news.await(ASK_AGAIN_MILLIS, TimeUnit.MILLISECONDS);
    }
    return null;
  }

  private byte @Nullable [] readUnlessLost(Fingerprint body) throws IOException {
    try {
      return assembler.read(body);
    } catch (IOException e) {
      if (assembler.losses(body) > MOST_LOSSES) throw e;
      LOG.warn("cannot read a message of round {}, and asks for it again: {}", round, e.toString());
      return null;
    }
  }

  private synchronized CountDownLatch newsOf(String topic) {
    return awaited.computeIfAbsent(topic, _ -> new CountDownLatch(1));
  }

  private void file(Label label) {
    if (assembler.bodies().contains(label.body())) {
      AttemptId attempt = new AttemptId(round, label.attempt());
      witness.saw(
          attempt, label.topic(), () -> Objects.requireNonNull(assembler.read(label.body())));
    }
    synchronized (this) {
      letters.file(label.attempt(), label.topic(), label.body());
      CountDownLatch news = awaited.remove(label.topic());
      if (news != null) news.countDown();
    }
  }

  private synchronized void wakeAll() {
    awaited.values().forEach(CountDownLatch::countDown);
    awaited.clear();
  }
}
