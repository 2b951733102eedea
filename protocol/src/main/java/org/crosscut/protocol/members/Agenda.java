package org.crosscut.protocol.members;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the changes of the members stand at the hub, which tells the banks between rounds.
 *
 * @param poll present while banks are to confirm their words. No two are alike.
 * @param awaited by the bank that is to join or leave, those whose word is lacking. It is empty
 *     while the change is being made.
 * @param impasse why some change cannot happen until an operator acts
 * @param pledges present while the poll's change waits for banks to log these
 * @param provisional present while the hub's log may lack a change that only an unheard bank has
 */
public record Agenda(
    @Nullable Long poll,
    Map<String, List<String>> awaited,
    @Nullable String impasse,
    @Nullable List<Pledge> pledges,
    @Nullable Boolean provisional) {
  public static final Agenda NONE = new Agenda(null, Map.of(), null, null, null);

  public Agenda asProvisional() {
    return new Agenda(poll, awaited, impasse, pledges, true);
  }

  /** For a heartbeat: absent if there is nothing on it. */
  public @Nullable Agenda unlessEmpty() {
    return equals(NONE) ? null : this;
  }

  /** Whether it may be too late to withdraw a word about that bank. */
  public boolean isDeciding(String bank) {
    return List.of().equals(awaited.get(bank));
  }
}
