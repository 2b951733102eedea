package org.crosscut.bank.node;

import io.javalin.http.Context;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.crosscut.base.Unavailable;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.control.BankEvent;
import org.crosscut.protocol.control.BankState;
import org.crosscut.protocol.members.Contact;
import org.crosscut.protocol.members.Membership;
import org.crosscut.protocol.members.Motion;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.audit.AuditEntry.Action;
import org.crosscut.site.http.Api;
import org.crosscut.site.http.ApiError;
import org.crosscut.site.http.MembersRoute;
import org.crosscut.site.node.Voter;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * Takes the admin's word that a bank should join or leave. The word stands in the log until the
 * change happens, or the opposite call takes it back.
 */
final class MotionRoutes {
  private static final int MOST_VOTERS = 7;
  private static final int MOST_CERTIFICATE_CHARS = 2500;
  private static final Duration DECIDING = Duration.ofSeconds(4);
  private static final Duration LOOK = Duration.ofMillis(50);

  /**
   * The body of either call.
   *
   * @param number the newcomer's, as its own list of banks has it; by default the next
   */
  private record Body(
      @Nullable String bank,
      @Nullable Integer number,
      @Nullable String certificate,
      @Nullable List<Contact.Address> gateways) {}

  private final Voter<BankState, ?, ?> voter;
  private final BankRole role;
  private final NodeConfig config;

  MotionRoutes(Voter<BankState, ?, ?> voter, BankRole role) {
    this.voter = voter;
    this.role = role;
    this.config = voter.node().config();
  }

  void add(Api api) {
    voter.node().troubles().watch("banks", this::departure);
    api.post("/v1/members/admit", Api.ADMIN, Action.ADMIT, request -> answer(request, this::admit));
    api.post(
        "/v1/members/leave",
        Api.ADMIN,
        Action.LEAVE,
        request -> answer(request, (bank, _) -> leave(bank)));
  }

  private Optional<String> departure() {
    return Optional.of("this bank has left the consortium, and only serves its old clusterings")
        .filter(_ -> !voter.members().has(config.siteNumber()));
  }

  private void answer(Context request, BiFunction<String, Body, BankEvent> decide) {
    Body body = read(request);
    if (body == null || body.bank == null)
      throw new ApiError(400, "bank, the name of a bank, is required");
    voter.log().awaitCurrent();
    if (!body.bank.equals(config.site()) && departure().isPresent()) {
      throw new ApiError(409, "this bank has left, and has no say");
    }
    boolean wasMember = isMember(body.bank);
    boolean hadSpoken =
        voter.state().register().motions().stream().anyMatch(own -> own.name().equals(body.bank));
    BankEvent word = decide.apply(body.bank, body);
    if (word instanceof BankEvent.Moved) requireSoundLog();
    try {
      voter.log().appendControl(role.entry(word)).join();
    } catch (CompletionException e) {
      throw new Unavailable("the bank could not log its word; it may yet take effect");
    }
    voter.log().awaitCurrent();
    if (word instanceof BankEvent.Withdrawn(String bank)) {
      awaitDecision(bank);
      if (hadSpoken && wasMember != isMember(bank)) {
        throw new ApiError(
            409, "it is too late: %s has %s".formatted(bank, wasMember ? "left" : "joined"));
      }
    }
    Api.json(request, MembersRoute.list(voter));
  }

  /** A word that the bank has just confirmed to the hub may count although it is withdrawn. */
  private void awaitDecision(String bank) {
    long deadlineNanos = System.nanoTime() + DECIDING.toNanos();
    while (MembersRoute.agenda(voter).isDeciding(bank)) {
      if (System.nanoTime() > deadlineNanos) {
        throw new Unavailable(
            "the word is withdrawn, but all words about %s had been given, and the hub has yet to tell whether that came in time"
                .formatted(bank));
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
    voter.log().awaitCurrent();
  }

  private boolean isMember(String bank) {
    return voter.members().names().contains(bank);
  }

  /** A log that learns of its loss drops its motions, and would drop this one with them. */
  private void requireSoundLog() {
    try {
      role.requireKnownMembers();
    } catch (Unavailable e) {
      throw new Unavailable(
          "this bank is new or was restored, and has yet to hear from the hub; give the word again shortly");
    }
  }

  private static @Nullable Body read(Context request) {
    try {
      return Json.MAPPER
          .readerFor(Body.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(request.bodyAsBytes());
    } catch (JacksonException e) {
      throw new ApiError(
          400,
          "send a JSON object with bank and, to admit it, certificate, gateways and optionally number");
    }
  }

  private BankEvent admit(String bank, Body body) {
    Membership members = voter.members();
    if (members.names().contains(bank)) return new BankEvent.Withdrawn(bank);
    if (!Membership.canName(bank) || bank.equalsIgnoreCase(NodeConfig.STANDBY)) {
      throw new ApiError(
          400,
          "a bank's name has up to 48 letters, digits, spaces and _ . & + -, and is not a hub's");
    }
    if (members.banks().stream().anyMatch(known -> known.name().equalsIgnoreCase(bank))) {
      throw new ApiError(
          409,
          "a bank has, or had, the name %s. One that comes back needs a new name".formatted(bank));
    }
    int number = body.number == null ? nextNumber(bank) : body.number;
    if (number >= Membership.MOST_BANKS) {
      throw new ApiError(
          409,
          "a consortium has at most %d banks, with those that have left"
              .formatted(Membership.MOST_BANKS));
    }
    if (number < members.banks().size()) {
      throw new ApiError(
          409,
          "%d banks have joined before %s, and its list has %d. List them all in order, also those that have left"
              .formatted(members.banks().size(), bank, number));
    }
    Motion motion = new Motion(number, bank, contact(bank, number, body));
    long before =
        voter.state().register().moving(motion).motions().stream()
            .filter(own -> own.admits() && own.number() < number)
            .count();
    if (number > voter.members().banks().size() + before) {
      throw new ApiError(
          409,
          "the list of %s has %d banks before it, and not all of them have joined or been admitted here. Banks join in the order of the list"
              .formatted(bank, number));
    }
    return new BankEvent.Moved(motion);
  }

  private int nextNumber(String bank) {
    int next = voter.members().banks().size();
    for (Motion motion : voter.state().register().motions()) {
      if (motion.name().equals(bank)) return motion.number();
      next = Math.max(next, motion.number() + 1);
    }
    return next;
  }

  private Contact contact(String bank, int number, Body body) {
    List<Contact.Address> gateways = Objects.requireNonNullElse(body.gateways, List.of());
    if (gateways.isEmpty()
        || gateways.size() > MOST_VOTERS
        || !gateways.stream().allMatch(MotionRoutes::isFit)) {
      throw new ApiError(
          400,
          "gateways must have a host and a port for each of 1 to %d voters".formatted(MOST_VOTERS));
    }
    try {
      String pem =
          voter.node().credentials().vetNewcomer(Objects.requireNonNullElse(body.certificate, ""));
      if (pem.length() > MOST_CERTIFICATE_CHARS)
        throw new CertificateException("it is over " + MOST_CERTIFICATE_CHARS + " characters");
      for (Motion other : voter.state().register().motions()) {
        Contact taken = other.contact();
        if (taken != null && taken.certificate().equals(pem) && !other.name().equals(bank)) {
          throw new CertificateException("it was given for " + other.name());
        }
      }
      int own = KeyFolders.numberIn(pem).orElse(number);
      if (own != number) {
        throw new ApiError(
            409,
            "%s would be bank number %d, but its folder was made from a list with %d banks before it. Admit the banks in the order of that list, or have it make a new folder from one with all banks that have ever joined"
                .formatted(bank, number, own));
      }
      return new Contact(pem, gateways);
    } catch (IOException | CertificateException e) {
      throw new ApiError(
          400, "certificate must be that of the bank's authority, as PEM: " + e.getMessage());
    }
  }

  private static boolean isFit(Contact.@Nullable Address address) {
    return address != null
        && address.port() > 0
        && address.port() <= 0xFFFF
        && Contact.isHost(Objects.requireNonNullElse(address.host(), ""));
  }

  private BankEvent leave(String bank) {
    Membership members = voter.members();
    Motion motion = new Motion(members.numberOf(bank), bank, null);
    if (!members.has(motion.number())) return new BankEvent.Withdrawn(bank);
    if (!members.allows(motion))
      throw new ApiError(409, bank + " is the last member, and cannot leave");
    return new BankEvent.Moved(motion);
  }
}
