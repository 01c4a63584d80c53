package org.quorate.node.revocation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.CredentialRejection;
import org.quorate.protocol.wire.CredentialRejection.Cause;
import org.quorate.protocol.wire.Message;

/**
 * Cuts off peers whose credentials are invalid, expired or revoked. The transport has checked their
 * signatures. Such a peer gets a rejection in answer to each of its messages, and in place of every
 * reply or notification that is still due to it.
 *
 * <p>Only a time with agreement ends a credential. Without agreement, this node accepts other
 * nodes, from which it learns the time, and ignores all members, whose credentials may have
 * expired. It also ignores them until its {@link RevocationCatchUp} is complete.
 */
public final class CredentialGate extends ForwardingNetwork {
  /** Lets a revoked node acknowledge and forward its revocation, which no other node may have. */
  private static final long REVOCATION_STOP_DELAY_MILLIS = 10_000;

  private static final long EXPIRY_NOTICE_MILLIS = TimeUnit.DAYS.toMillis(7);

  private final Scheduler scheduler;
  private final Counters counters;
  private final NetworkClock clock;
  private final BooleanSupplier hasTimeAgreement;
  private final RevocationTable revocations;
  private final RevocationCatchUp catchUp;
  private @Nullable Cause ownRejection;
  private Timer stopTimer = Timer.NONE;
  private int coOwnerSecretNumber;

  /** Creates a gate in front of the network of {@code environment}. */
  public CredentialGate(
      Environment environment,
      NetworkClock clock,
      BooleanSupplier hasTimeAgreement,
      RevocationTable revocations,
      RevocationCatchUp catchUp) {
    super(environment.network());
    scheduler = environment.scheduler();
    counters = environment.counters();
    this.clock = clock;
    this.hasTimeAgreement = hasTimeAgreement;
    this.revocations = revocations;
    this.catchUp = catchUp;
  }

  /**
   * Returns whether the node may handle {@code message}.
   *
   * @throws IllegalArgumentException if it is a rejection with a forged proof
   */
  public boolean admitMessage(Peer sender, Message message) {
    if (ownRejection == null) {
      checkOwnCredential();
    }
    if (sender.principal().issuedMillis() > clock.getMillis()) {
      revocations.recordPostdatedCredential(sender.principal());
    }
    Cause cause = findCause(sender.principal());
    if (message.hasCredentialRejection()) {
      if (cause == null && !sender.principal().isMember()) {
        handleOwnRejection(sender.principal(), message.getCredentialRejection());
      }
      return false;
    }
    if (cause != null) {
      sendRejection(sender, cause);
    } else if (message.hasHeartbeat() && !sender.principal().isMember()) {
      coOwnerSecretNumber = Math.max(coOwnerSecretNumber, sender.principal().secretNumber());
    }
    return cause == null;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    Cause cause = peer.principal().subject().isEmpty() ? null : findCause(peer.principal());
    if (cause == null) {
      super.send(peer, message, expectedReplyBytes);
    } else {
      sendRejection(peer, cause);
    }
  }

  /** Returns false while this node ignores every member that it cannot show to be invalid. */
  public boolean canServeMembers() {
    return hasTimeAgreement.getAsBoolean() && catchUp.isComplete();
  }

  /** Returns the highest secret number of this node and of its co-owners since its start. */
  public int getNewestSecretNumber() {
    return Math.max(coOwnerSecretNumber, getLocalPrincipal().secretNumber());
  }

  /** Returns a warning if this node's own credential expires soon. */
  public List<String> getWarnings() {
    long expiryMillis = getLocalPrincipal().expiryMillis();
    return expiryMillis - EXPIRY_NOTICE_MILLIS > clock.getMillis()
        ? ImmutableList.of()
        : ImmutableList.of(
            "This node's credential expires in "
                + TimeUnit.MILLISECONDS.toHours(expiryMillis - clock.getMillis())
                + " h, and the node then stops. Restart it with a new invite.");
  }

  /** Returns why this node's own credential has ended, or null. */
  public @Nullable Cause getOwnRejection() {
    return ownRejection;
  }

  /** Nodes whose credentials end together have no valid peer whose rejection would stop them. */
  private void checkOwnCredential() {
    ownRejection = checkValidityPeriod(getLocalPrincipal());
    if (stopTimer == Timer.NONE && findCause(getLocalPrincipal()) == Cause.REVOKED) {
      stopTimer =
          scheduler.schedule(REVOCATION_STOP_DELAY_MILLIS, () -> ownRejection = Cause.REVOKED);
    }
  }

  /**
   * One node's word does not stop another, unless a newer full invite stands behind it. An expiry
   * always needs this node's clock too; the sender, which has agreement, supplies the majority.
   */
  private void handleOwnRejection(Principal sender, CredentialRejection rejection) {
    if (rejection.getCause() == Cause.EXPIRED) {
      if (clock.getMillis() >= getLocalPrincipal().expiryMillis()) {
        ownRejection = Cause.EXPIRED;
      }
    } else if (sender.secretNumber() > getLocalPrincipal().secretNumber()) {
      ownRejection = rejection.getCause();
    } else if (ownRejection == null) {
      if (rejection.hasRevocation()) {
        revocations.addRevocation(rejection.getRevocation());
      }
      ownRejection = findCause(getLocalPrincipal());
    }
  }

  private @Nullable Cause findCause(Principal holder) {
    if (holder.isMember() && holder.subject().isEmpty()) {
      return Cause.UNKNOWN_ISSUER;
    } else if (holder.secretNumber() < revocations.getMinSecretNumber()) {
      return Cause.REPLACED;
    } else if (holder.kind() == Principal.Kind.ADMINISTRATOR) {
      return null;
    }
    return revocations.findRevocation(holder) != null ? Cause.REVOKED : checkValidityPeriod(holder);
  }

  /** A node with a wrong clock has to hear other nodes, or it never learns the network time. */
  private @Nullable Cause checkValidityPeriod(Principal holder) {
    long nowMillis = clock.getMillis();
    if (holder.isMember() && !canServeMembers()) {
      return Cause.NOT_YET_VALID;
    }
    if (nowMillis >= holder.expiryMillis() && hasTimeAgreement.getAsBoolean()) {
      return Cause.EXPIRED;
    }
    return holder.isMember()
            && holder.issuedMillis() > nowMillis + Credentials.MAX_ISSUER_LEAD_MILLIS
        ? Cause.NOT_YET_VALID
        : null;
  }

  private void sendRejection(Peer peer, Cause cause) {
    counters.increment("credential_rejections");
    if ((cause == Cause.EXPIRED && !hasTimeAgreement.getAsBoolean())
        || (cause == Cause.NOT_YET_VALID && !canServeMembers())) {
      return;
    }
    CredentialRejection.Builder rejection =
        CredentialRejection.newBuilder()
            .setCause(cause)
            .setMinSecretNumber(revocations.getMinSecretNumber());
    if (cause == Cause.REVOKED && !peer.principal().isMember()) {
      rejection.setRevocation(requireNonNull(revocations.findRevocation(peer.principal())));
    }
    super.send(peer, Message.newBuilder().setCredentialRejection(rejection).build(), 0);
  }
}
