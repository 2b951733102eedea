package org.crosscut.bank.align;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.base.codec.FormatException;
import org.crosscut.protocol.Courier;

/**
 * Aligns one rank's slices with all peers at once. It needs no other rank, so it can wait for the
 * peers on a thread of its own.
 *
 * <p>All slices take each step together: ask, answer the peers' questions, and hear their answers.
 * A rank sends all of a step's questions before it waits for anything of that step, so no two can
 * wait for each other, however the banks have dealt their slices.
 *
 * @param sent this bank's greetings, by receiver
 * @param heard each bank's greeting to this one, and its own
 */
public record Aligner(Courier courier, int bank, List<Greeting> sent, List<Greeting> heard) {

  /** Returns the bank's own slices in the order given, with their vertices and true payers. */
  public List<Slice> run(List<Slice> slices) {
    List<PayerSide> payers =
        slices.stream()
            .filter(slice -> slice.bank() != bank)
            .map(ghosts -> new PayerSide(ghosts, sent.get(ghosts.bank())))
            .toList();
    List<byte[]> offers = Parallel.map(payers.size(), i -> payers.get(i).offer().encode());
    for (int i = 0; i < payers.size(); i++) {
      Slice ghosts = payers.get(i).ghosts();
      courier.send(ghosts.bank(), Tally.topic(ghosts.number()), offers.get(i));
    }
    List<Slice> own = slices.stream().filter(slice -> slice.bank() == bank).toList();
    List<Census> counts = Parallel.map(own.size(), i -> new Census(own.get(i)));
    Runnable vouch = () -> courier.vouch(counts.stream().mapToLong(Census::vertices).sum());
    vouch.run();
    List<List<PayeeSide>> payees =
        IntStream.range(0, own.size()).mapToObj(i -> guess(own.get(i), counts.get(i))).toList();
    vouch.run();
    converse(payees.stream().flatMap(List::stream).toList(), payers, vouch);
    return Parallel.map(own.size(), i -> combine(own.get(i), payees.get(i)));
  }

  private List<PayeeSide> guess(Slice slice, Census census) {
    int[] peers = IntStream.range(0, heard.size()).filter(peer -> peer != bank).toArray();
    List<Tally> offers =
        Arrays.stream(peers)
            .mapToObj(peer -> Tally.decode(courier.receive(peer, Tally.topic(slice.number()))))
            .toList();
    Unknown unknown = new Unknown(slice.size(), offers);
    return Parallel.map(
        peers.length,
        i ->
            new PayeeSide(
                slice,
                heard.get(bank),
                peers[i],
                heard.get(peers[i]),
                offers.get(i),
                unknown,
                census));
  }

  private void converse(List<PayeeSide> allPayees, List<PayerSide> allPayers, Runnable vouch) {
    List<PayeeSide> payees = allPayees;
    List<PayerSide> payers = allPayers;
    for (int step = 0; !payees.isEmpty() || !payers.isEmpty(); step++) {
      if (step == Request.MAX_STEPS) {
        throw new FormatException("a peer still asks after " + step + " steps of alignment");
      }
      payees = ask(step, payees);
      payers = answer(step, payers);
      hear(step, payees, vouch);
    }
  }

  /** Returns those that expect a reply. */
  private List<PayeeSide> ask(int step, List<PayeeSide> payees) {
    for (PayeeSide payee : payees) {
      courier.send(
          payee.peer(), Request.topic(step, payee.slice().number()), payee.request().encode());
    }
    return payees.stream().filter(payee -> !(payee.request() instanceof Request.Done)).toList();
  }

  /** Returns those that will be asked again. */
  private List<PayerSide> answer(int step, List<PayerSide> payers) {
    List<PayerSide> asked = new ArrayList<>();
    List<Request> requests = new ArrayList<>();
    for (PayerSide payer : payers) {
      Slice ghosts = payer.ghosts();
      Request request =
          Request.decode(courier.receive(ghosts.bank(), Request.topic(step, ghosts.number())));
      if (!(request instanceof Request.Done)) {
        asked.add(payer);
        requests.add(request);
      }
    }
    List<byte[]> replies = Parallel.map(asked.size(), i -> asked.get(i).answer(requests.get(i)));
    for (int i = 0; i < asked.size(); i++) {
      Slice ghosts = asked.get(i).ghosts();
      courier.send(ghosts.bank(), Request.replyTopic(step, ghosts.number()), replies.get(i));
    }
    return asked;
  }

  /** Peer by peer, since the next one's lists may fit the bound only once these have raised it. */
  private void hear(int step, List<PayeeSide> payees, Runnable vouch) {
    for (List<PayeeSide> sides :
        payees.stream().collect(groupingBy(PayeeSide::peer, TreeMap::new, toList())).values()) {
      List<byte[]> replies =
          sides.stream()
              .map(side ->
                  courier.receive(side.peer(), Request.replyTopic(step, side.slice().number())))
              .toList();
      Parallel.forEach(sides.size(), i -> sides.get(i).hear(replies.get(i)));
      vouch.run();
    }
    List<List<PayeeSide>> bySlice =
        List.copyOf(payees.stream().collect(groupingBy(payee -> payee.slice().number())).values());
    Parallel.forEach(bySlice.size(), i -> bySlice.get(i).forEach(PayeeSide::settle));
  }

  private Slice combine(Slice slice, List<PayeeSide> payees) {
    long[] payers = new long[slice.size()];
    Map<ByteBuffer, Long> lacking = new LinkedHashMap<>();
    payees.forEach(payee -> payee.mark(payers, lacking));
    return slice.agreed(heard.get(bank), payers, lacking);
  }
}
