package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.kafka.Scene.Books;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** A position holds only in the history in which it was saved. */
class HistoryTest extends OnABroker {
  private static final String NO_ROWS = "from_bank,from_account,to_bank,to_account,amount\n";

  private static boolean hasHeardTheHub(String source) {
    Request probe = Request.transfers("probe", NO_ROWS.getBytes(UTF_8));
    try {
      var reply = scene.bank().ask("a-1", probe.withHeader("Source", source));
      return reply.status() == 200 || reply.text().contains("has lost a change");
    } catch (IOException notYetStarted) {
      return false;
    }
  }

  /** Saves offsets as release 0.5 did. */
  private static void saveAsBefore(String topic, String stream, int last) {
    scene
        .bank()
        .send(
            Request.transfers(stream, NO_ROWS.getBytes(UTF_8))
                .withHeader("Load", Load.OF_TOPIC + stream + " 0 " + last + " " + topic))
        .orFail();
  }

  /** As release 0.5 does, or a reset of the offsets. */
  private static void commit(String topic, long offset) {
    Tasks.result(
        scene
            .admin
            .alterConsumerGroupOffsets(
                topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)))
            .all());
  }

  /** Sends a payment, and a letter for it. */
  private static void sendWithLetter(
      Command command, UnaryOperator<String> originByDigest, String bank) {
    scene.make(command.topic + ".dead", 1);
    command.send(EURO);
    var letter = new ProducerRecord<>(command.topic + ".dead", "key", EURO);
    letter.headers().add(DeadLetters.BANK, bank.getBytes(UTF_8));
    try (Scanner scanner = new Scanner(command.settings(), 1);
        var producer = scene.producer(Map.of())) {
      scanner.scan(
          Map.of(
              new TopicPartition(command.topic, 0),
              new Scanner.Stretch(new OffsetAndMetadata(0), 1)),
          record ->
              letter
                  .headers()
                  .add(
                      DeadLetters.ORIGIN,
                      originByDigest.apply(Position.digestOf(record)).getBytes(UTF_8)));
      Tasks.result(producer.send(letter));
    }
  }

  private static String idOf(Command command) {
    try (Topic topic = new Topic(command.topic, command.settings())) {
      return topic.id();
    }
  }

  @Test
  void aTruncatedPartitionStaysStoppedThoughItHasGrownAgain() throws Exception {
    Command unseen = new Command(scene, "unseen", 2);
    Command early = new Command(scene, "early", 1);
    Command sound = new Command(scene, "sound", 1);
    List.of(unseen, early, sound).forEach(each -> each.send(EURO));
    sound.once();
    sound.deleteBefore(1);
    scene.broker.backUp();
    unseen.send(EURO, EURO);
    scene.send("unseen", 1, List.of(EURO));
    unseen.once();
    early.send(EURO, EURO);
    saveAsBefore("early", idOf(early) + ":0", 2);
    scene.restoreBroker();

    early.refused("early-0 has lost records");
    List.of(unseen, early, sound).forEach(each -> each.send(EURO, EURO, EURO));
    scene.send("unseen", 1, List.of(EURO));
    early.refused("early-0 has lost records");
    unseen.acceptLoss = true;
    assertTrue(unseen.refused("unseen-0 has lost records").contains("unseen-1 has lost records"));
    assertEquals(before.plus(5, 500), scene.books());
    assertTrue(unseen.once().startsWith("1 records saved"));
    assertTrue(sound.once().startsWith("3 records saved"));
  }

  @Test
  void aTrailShowsALostTailThatTheBankCannot() throws Exception {
    Command both = new Command(scene, "both", 1);
    Command low = new Command(scene, "low", 1);
    scene.backUpBank();
    both.send("junk", "junk", EURO);
    both.once();
    low.send(EURO);
    low.once();
    scene.restoreBank();
    // Below level 3, the bank keeps no more of a position than this.
    saveAsBefore("low", idOf(low) + ":0", 0);
    Command quiet = new Command(scene, "quiet", 1);
    quiet.send(EURO);
    saveAsBefore("quiet", idOf(quiet) + ":0", 0);
    quiet.once();
    scene.lose("both-0", "low-0", "quiet-0");

    quiet.send("a,x,a,y,2", EURO);
    quiet.refused("quiet-0 has lost records");
    low.send(EURO, EURO);
    low.refused("low-0 has lost records");
    both.send(EURO, "other junk", EURO, EURO);
    both.refused("both-0 has lost records between the offsets 0 and 2");
    both.acceptLoss = true;
    assertTrue(both.once().startsWith("3 records saved"));
    assertEquals(3, Set.copyOf(scene.origins("both")).size());
  }

  @Test
  void positionsOfTheEarlierReleaseGoOn() {
    Command command = new Command(scene, "kept", 1);
    command.send(EURO, EURO, EURO);
    saveAsBefore("kept", idOf(command) + ":0", 1);
    saveAsBefore("kept", idOf(command) + ":kept-0", 0);
    assertTrue(command.once().startsWith("1 records saved"));
  }

  @Test
  void lettersOfTheBanksEarlierKeysAndReleaseHoldButNotThoseOfANamesake() {
    Command rekeyed = new Command(scene, "rekeyed", 1);
    Command namesake = new Command(scene, "namesake", 1);
    Command old = new Command(scene, "old", 1);
    Command foreign = new Command(scene, "foreign", 1);
    saveAsBefore("-", "as.earlier", 0);
    sendWithLetter(rekeyed, digest -> "rekeyed-0@0/" + idOf(rekeyed) + "/" + digest, "a/earlier");
    sendWithLetter(namesake, digest -> "namesake-0@0/" + idOf(namesake) + "/" + digest, "a/other");
    sendWithLetter(old, _ -> "old-0@0", "");
    commit("old", 1);
    sendWithLetter(foreign, _ -> "foreign-0@0", "");
    List.of(rekeyed, old).forEach(Command::once);
    assertEquals(before, scene.books());
    List.of(namesake, foreign).forEach(Command::once);
    assertEquals(before.plus(2, 200), scene.books());
  }

  @Test
  void aRestoredBankNoticesAGapThoughAllOffsetsHaveExpired() throws Exception {
    Command command = new Command(scene, "forgotten", 1);
    scene.backUpBank();
    command.send(EURO, EURO);
    command.once();
    command.deleteBefore(1);
    scene.restoreBank();
    command.group = "-with-no-offsets";
    command.refused("has deleted the offsets");
    command.acceptLoss = true;
    assertTrue(command.once().startsWith("1 records saved"));
  }

  /**
   * It begins where such a restore ends: the bank has no position and no mark of its loss, and the
   * group no offsets. Whether a real one leaves a loss to accept depends on when the hub last
   * heard.
   */
  @Test
  @KnownBug("with its loss accepted and no offsets left, a bank passes for one that has never read")
  void alsoOnceItsLossIsAccepted() {
    Command command = new Command(scene, "accepted", 1);
    // Other tests restore a. These rows are mirrors to b, and so leave its books alone.
    command.bank = "b";
    command.send("a,x,b,y,1", "a,x,b,y,1");
    command.deleteBefore(1);
    command.refused("has deleted the offsets");
  }

  @Test
  @KnownBug("release 0.5 kept only an offset, which holds in any log that is long enough")
  void aCutIsNoticedThoughItGrewOverBeforeTheFirstStartAfterTheEarlierRelease() throws Exception {
    Command command = new Command(scene, "regrown", 1);
    command.send(EURO);
    saveAsBefore("regrown", idOf(command) + ":0", 0);
    scene.lose("regrown-0");
    command.send("a,x,a,y,2", EURO);
    command.refused("regrown-0 has lost records");
  }

  @Test
  @KnownBug("under new keys, a bank from before its first feed takes its letters for a namesake's")
  void aLetterOfKeysThatTheBackupNeverNotedHolds() {
    Command command = new Command(scene, "unnoted", 1);
    sendWithLetter(command, digest -> "unnoted-0@0/" + idOf(command) + "/" + digest, "a/unnoted");
    command.once();
    assertEquals(before, scene.books());
  }

  @Test
  @KnownBug("with no commit behind it, a letter of release 0.5 may be another bank's")
  void aLetterHoldsThoughTheEarlierReleaseWasKilledAfterWritingIt() {
    Command command = new Command(scene, "killed", 1);
    sendWithLetter(command, _ -> "killed-0@0", "");
    command.once();
    assertEquals(before, scene.books());
  }

  @Test
  void noBatchIsSavedByMembersThatItsTrailWouldNotNote() {
    FeedSettings settings = new Command(scene, "joining", 1).settings();
    Bank bank = new Bank(scene.bank(), settings.reading());
    Rules beforeB = Rules.of(Profile.NONE, settings.reading(), List.of("a"));
    var record = new ConsumerRecord<>("joining", 0, 0, new byte[0], "a,x,b,y,1".getBytes(UTF_8));
    try (Topic topic = new Topic("joining", settings);
        History history = new History(bank, topic, settings, Reporter.SILENT);
        DeadLetters letters = new DeadLetters(settings, topic, history, bank, Reporter.SILENT);
        Order order = new Order(settings, topic, history, "a")) {
      order.expire(beforeB);
      var _ =
          new Saver(settings, bank, history, letters, order, new Tally(), Reporter.SILENT)
              .save(new Fetcher.Run(0, List.of(record), 1), beforeB);
    }
    assertEquals(before, scene.books());
  }

  @Test
  void aTopicThatHadNoIdGoesOnWhereItsGroupOrItsUserSaysSo() throws Exception {
    scene.backUpBank();
    Command committed = new Command(scene, "upgraded", 1);
    Command doubted = new Command(scene, "doubted", 1);
    saveAsBefore("doubted", Topic.NO_ID + ":0", 1);
    List.of(committed, doubted).forEach(each -> each.send(EURO, EURO, EURO));
    commit("upgraded", 2);
    assertTrue(committed.once().startsWith("1 records saved"));
    doubted.refused("--same-topic=" + idOf(doubted));
    doubted.sameTopic = idOf(doubted);
    assertTrue(doubted.once().startsWith("1 records saved"));
    scene.restoreBank();
  }

  @Test
  void aFeedThatMovesBackToAnEarlierTopicStops() {
    Command command = new Command(scene, "moved", 1);
    command.send(EURO);
    command.once();
    saveAsBefore("moved", "B".repeat(22) + ":0", 0);
    command.send(EURO);
    command.refused("--new-topic=" + idOf(command));
    command.newTopic = idOf(command);
    command.once();
    assertEquals(before.plus(2, 200), scene.books());
  }

  @Test
  void everyGapIsNamedBeforeItIsPassedThoughTheTopicWasEmpty() {
    Command command = new Command(scene, "gaps", 3);
    command.once();
    for (int partition = 0; partition < 3; partition++) {
      scene.send("gaps", partition, List.of(EURO, EURO));
    }
    command.deleteBefore(0, 1);
    command.deleteBefore(1, 1);
    assertTrue(command.refused("gaps-0 has deleted").contains("gaps-1 has deleted"));
    command.deleteBefore(2, 1);
    command.acceptLoss = true;
    command.refused("gaps-2 has deleted");
    command.once();
    assertEquals(before.plus(3, 300), scene.books());
  }

  @Test
  void aRestoredBankGetsWhatItHadAndNothingElse() throws Exception {
    Command resent = new Command(scene, "resent", 1);
    Command signed = new Command(scene, "signed", 1);
    Command expired = new Command(scene, "expired", 1);
    signed.source = "signed";
    scene.declare("signed", "{}");
    scene.backUpBank();
    resent.send("a,x,BIC,y,1");
    resent.once();
    resent.send("a,x,BIC,y,1");
    resent.profile = "{\"bank_names\": {\"BIC\": \"b\"}}";
    resent.once();
    signed.send("a,x,b,y,30", "a,x,b,y,-10");
    signed.once();
    scene.declare("signed", "{'minus':'out'}");
    signed.send("a,x,b,y,-100");
    signed.once();
    Books right = scene.books();
    assertEquals(before.plus(4, 12_100), right);
    expired.send(EURO, EURO);
    expired.once();
    expired.deleteBefore(1);
    commit("signed", 0);
    Command joined = new Command(scene, "joined", 1);
    joined.profile = "{\"outsiders\": true}";
    joined.send("a,x,c,y,5");
    joined.once();
    scene.cluster.admit("c", Reporter.SILENT);
    joined.send("a,x,c,y,5");
    joined.once();
    scene.restoreBank();
    // The bank has a guard of its own, if a watermark has told of the new profile in time.
    // The feed's must hold once an operator has waived that.
    assertTrue(Tasks.await(Scene.PATIENCE, () -> hasHeardTheHub("signed")));
    scene.bank().send(Request.postJson("/v1/accept-loss", Map.of())).orFail();

    assertEquals(before, scene.books());
    expired.refused("expired-0 has deleted the offsets 0 to 0");
    resent.once();
    assertEquals(1, scene.origins("resent").size());
    signed.refused("signed-0@2 on, which were first read by another profile");
    scene.declare("signed", "{'minus':'out','literal_ids':true}");
    signed.refused("--accept-profile");
    signed.acceptProfile = true;
    signed.once();
    assertEquals(right, scene.books());
    joined.once();
    assertEquals(right.plus(1, 500), scene.books());
  }

  @Test
  void twoBanksInOneGroupEachSaveTheWholeTopic() {
    Command command = new Command(scene, "shared", 2);
    try (Running _ = new Running(command.feed())) {
      command.bank = "b";
      try (Running _ = new Running(command.feed())) {
        assertTrue(Tasks.await(Scene.PATIENCE, () -> sharers("shared") == 2));
        scene.send("shared", 0, List.of("a,x,b,y,1", "b,y,a,x,1"));
        scene.send("shared", 1, List.of("a,x,b,y,1", "b,y,a,x,1"));
        awaitRows(before.plus(2, 0));
        assertTrue(Tasks.await(Scene.PATIENCE, () -> scene.books("b").rows() == 2));
      }
    }
    assertEquals(before.plus(2, 200), scene.books());
  }

  private static long sharers(String group) {
    try {
      return Tasks.result(scene.admin.describeConsumerGroups(List.of(group)).all())
          .values()
          .stream()
          .flatMap(each -> each.members().stream())
          .filter(member -> member.assignment().topicPartitions().size() == 1)
          .count();
    } catch (GroupIdNotFoundException _) {
      return 0;
    }
  }
}
