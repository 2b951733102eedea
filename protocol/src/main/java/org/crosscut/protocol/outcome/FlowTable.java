package org.crosscut.protocol.outcome;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.protocol.wire.SymbolReader;
import org.crosscut.protocol.wire.SymbolWriter;

/**
 * The flows that a round lists, and those that it remembers.
 *
 * <pre>
 * Flows = count bank{count} count {@link Flow}{count} {@link Trail Trails} {@link Listing Listings}
 * </pre>
 *
 * @param searched the banks that took part
 * @param flows list after list, each with its best first. A flow's rank is its place plus one.
 * @param trails one for each flow
 */
public record FlowTable(
    List<Integer> searched, List<Flow> flows, List<Trail> trails, List<Listing> unlisted) {
  public static final FlowTable NONE = new FlowTable(List.of(), List.of(), List.of(), List.of());

  private static final String FORMAT = "flow-table";

  /** As {@link Outcome#known}, if this is the given round's table. */
  public List<Listing> known(long round) {
    Stream<Listing> listed =
        IntStream.range(0, flows.size())
            .mapToObj(at ->
                new Listing(trails.get(at), round, at + 1, flows.get(at).accountsByBank(), 0));
    return Stream.concat(listed, unlisted.stream()).toList();
  }

  public String id(int rank) {
    return Flow.id(trails.get(rank - 1).ownId());
  }

  /** With another's flows ranked after its own. */
  public FlowTable followedBy(FlowTable more) {
    if (more.flows.isEmpty() && more.unlisted.isEmpty()) return this;
    return new FlowTable(
        searched,
        Stream.concat(flows.stream(), more.flows.stream()).toList(),
        Stream.concat(trails.stream(), more.trails.stream()).toList(),
        Stream.concat(unlisted.stream(), more.unlisted.stream()).toList());
  }

  /** For a table that is in no outcome: {@code Envelope("flow-table", 1, Symbols(banks Flows))}. */
  public byte[] encode() {
    int banks = flows.isEmpty() ? 0 : flows.getFirst().accountsByBank().size();
    SymbolWriter out = new SymbolWriter();
    out.put(0, banks);
    write(out, 0, Outcome.VERSION_WITH_BANK_CHANGES);
    return out.seal(FORMAT, 1);
  }

  /** Its unlisted flows have no counts. */
  public static FlowTable decode(byte[] bytes) {
    SymbolReader in = SymbolReader.open(FORMAT, 1, bytes);
    FlowTable table = read(in, in.get(0), 0, Outcome.VERSION_WITH_BANK_CHANGES);
    in.expectEnd();
    return table;
  }

  void write(SymbolWriter out, int banksEver, int version) {
    out.put(0, searched.size());
    searched.forEach(bank -> out.put(0, bank));
    out.put(0, flows.size());
    for (int place = 0; place < flows.size(); place++) {
      flows.get(place).write(out, place == 0 ? 0 : flows.get(place - 1).points());
    }
    Trail.write(trails, out, version);
    Listing.write(unlisted, banksEver, out, version);
  }

  static FlowTable read(SymbolReader in, int banks, int banksEver, int version) {
    List<Integer> searched =
        Stream.generate(() -> in.getBelow(0, banks)).limit(in.getCount(0)).toList();
    List<Flow> flows = new ArrayList<>();
    for (int left = in.getCount(0); left > 0; left--) {
      flows.add(Flow.read(in, banks, flows.isEmpty() ? 0 : flows.getLast().points()));
    }
    return new FlowTable(
        searched,
        List.copyOf(flows),
        Trail.read(in, flows.size(), version),
        Listing.read(in, banksEver, version));
  }
}
