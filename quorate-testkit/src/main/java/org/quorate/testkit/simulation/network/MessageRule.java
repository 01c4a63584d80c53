package org.quorate.testkit.simulation.network;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Drops or holds the messages that match a predicate, as they arrive. */
public final class MessageRule {
  /** What happens to a matching message. */
  public enum Action {
    DROP,
    HOLD
  }

  private final SimulatedNetwork network;
  private final Action action;
  private final Predicate<Envelope> predicate;
  private final List<Runnable> heldDeliveries = new ArrayList<>();
  private @Nullable LongSupplier delayMillis;
  private @Nullable BiConsumer<Envelope, Runnable> copyListener;
  private int matchCount;

  MessageRule(SimulatedNetwork network, Action action, Predicate<Envelope> predicate) {
    this.network = network;
    this.action = action;
    this.predicate = predicate;
  }

  /** Returns how many messages have matched. */
  public int getMatchCount() {
    return matchCount;
  }

  /** Delivers each message that is held from now on after its own {@code delayMillis}. */
  public void setDelayMillis(LongSupplier delayMillis) {
    this.delayMillis = delayMillis;
  }

  /**
   * Lets the matching messages through from now on, and passes each to {@code copyListener} with an
   * action that delivers a copy of it.
   */
  public void setCopyListener(BiConsumer<Envelope, Runnable> copyListener) {
    this.copyListener = copyListener;
  }

  /** Stops matching messages. Held messages stay held. */
  public void remove() {
    network.removeRule(this);
  }

  /** Delivers a copy of every held message, in order, whatever rules and partitions exist. */
  public void deliverHeldMessages() {
    heldDeliveries.forEach(delivery -> network.getQueue().scheduleMicros(0, delivery));
  }

  /** Removes the rule and delivers the held messages. */
  public void release() {
    remove();
    deliverHeldMessages();
  }

  /** Returns whether the rule has withheld the message. */
  boolean interceptMessage(Envelope envelope, Runnable delivery) {
    if (!predicate.test(envelope)) {
      return false;
    }
    matchCount++;
    if (copyListener != null) {
      copyListener.accept(envelope, delivery);
      return false;
    }
    if (delayMillis != null) {
      network.getQueue().scheduleMillis(delayMillis.getAsLong(), delivery);
    } else if (action == Action.HOLD) {
      heldDeliveries.add(delivery);
    }
    return true;
  }
}
