package org.crosscut.bank.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosscut.base.Unavailable;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Terms;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.protocol.control.Participant;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * Makes the first currency that any bank is sent the cluster's. A leader that hears of one, and has
 * none, logs an empty batch that names it. Only ISO codes cross links, and no other text from rows.
 */
final class SharedCurrency implements Participant.Currency {
  private static final Duration ADOPT_EVERY = Duration.ofMillis(100);
  private static final byte[] NO_ROWS =
      "from_bank,from_account,to_bank,to_account,amount\n".getBytes(UTF_8);

  private final NodeConfig config;
  private final Ledger ledger;
  private final Map<Integer, String> ofPeers = new ConcurrentSkipListMap<>();

  SharedCurrency(NodeConfig config, Ledger ledger) {
    this.config = config;
    this.ledger = ledger;
  }

  void start(Node node, Intake intake) {
    node.repeat("currency", ADOPT_EVERY, () -> adopt(intake));
    node.troubles().watch("currency", this::clash);
  }

  @Override
  public @Nullable String own() {
    String own = ledger.provenance().currency();
    return Currencies.isCode(own) ? own : null;
  }

  @Override
  public void heard(int bank, String code) {
    ofPeers.put(bank, code);
  }

  private void adopt(Intake intake) {
    if (ledger.provenance().currency().isEmpty() && !ofPeers.isEmpty()) {
      String code = ofPeers.values().iterator().next();
      try {
        intake.submit("crosscut-currency-" + code, NO_ROWS, new Terms(code, false, null));
      } catch (Unavailable | BadBatch notNowOrTooLate) {
        // The next ping brings it back.
        ofPeers.clear();
      }
    }
  }

  @Override
  public Optional<String> clash() {
    String own = ledger.provenance().currency();
    return ofPeers.entrySet().stream()
        .filter(peer -> !own.isEmpty() && !own.equals(peer.getValue()))
        .findFirst()
        .map(peer ->
            "this bank's amounts are in %s, but %s's are in %s; empty one bank's voters, and ingest its files again with --rates"
                .formatted(own, config.siteName(peer.getKey()), peer.getValue()));
  }
}
