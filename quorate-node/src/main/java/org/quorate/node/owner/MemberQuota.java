package org.quorate.node.owner;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.CoalescedTask;

/**
 * Limits how much of one resource each member holds on this node, over all of its clients. Nothing
 * is released explicitly: a sweep asks which items are still held.
 *
 * @param <K> the identity of an item
 */
public final class MemberQuota<K> {
  private static final long SWEEP_INTERVAL_MILLIS = 2_000;

  /** A member at its limit gets a sweep of its own items this often. */
  private static final long MIN_SWEEP_INTERVAL_MILLIS = 50;

  /** Tells whether an item still counts. */
  public interface HoldCheck<K> {
    /** The times run from the first and from the latest admission of {@code item}. */
    boolean isHeld(K item, long ageMillis, long idleMillis);
  }

  private static final class Charge {
    final long firstMillis;
    long latestMillis;
    int weight;

    Charge(long firstMillis) {
      this.firstMillis = firstMillis;
    }
  }

  private final PeerContext context;
  private final long maxWeight;
  private final HoldCheck<K> check;
  private final CoalescedTask sweep;
  private final Map<String, Usage> usageBySubject = new LinkedHashMap<>();

  /** Creates a quota of {@code maxWeight} for each subject. */
  public MemberQuota(PeerContext context, long maxWeight, HoldCheck<K> check) {
    this.context = context;
    this.maxWeight = maxWeight;
    this.check = check;
    this.sweep =
        new CoalescedTask(
            context.environment().scheduler(), SWEEP_INTERVAL_MILLIS, this::sweepSubjects);
  }

  /** Adds or renews {@code item}, and returns false if that would take a member past its limit. */
  public boolean admitItem(Peer sender, K item, int weight) {
    if (!sender.principal().isMember()) {
      return true;
    }
    sweep.scheduleIf(true);
    String subject = sender.principal().subject();
    Usage usage = usageBySubject.get(subject);
    if (usage == null) {
      usage = new Usage();
      usageBySubject.put(subject, usage);
    }
    return usage.admitItem(item, weight);
  }

  private void sweepSubjects() {
    usageBySubject.values().forEach(Usage::removeReleasedItems);
    usageBySubject.values().removeIf(usage -> usage.charges.isEmpty());
    sweep.scheduleIf(!usageBySubject.isEmpty());
  }

  private final class Usage {
    private final Map<K, Charge> charges = new LinkedHashMap<>(4);
    private long totalWeight;
    private long nextSweepMillis = Long.MIN_VALUE;

    private boolean admitItem(K item, int weight) {
      long nowMillis = context.getMonotonicMillis();
      if (totalWeight + weight > maxWeight && nowMillis >= nextSweepMillis) {
        removeReleasedItems();
      }
      Charge charge = charges.get(item);
      int increase = Math.max(weight - (charge == null ? 0 : charge.weight), 0);
      if (totalWeight + increase > maxWeight) {
        context.countEvent("member_quotas_exceeded");
        return false;
      }
      totalWeight += increase;
      if (charge == null) {
        charge = new Charge(nowMillis);
        charges.put(item, charge);
      }
      charge.weight += increase;
      charge.latestMillis = nowMillis;
      return true;
    }

    private void removeReleasedItems() {
      long nowMillis = context.getMonotonicMillis();
      nextSweepMillis = nowMillis + MIN_SWEEP_INTERVAL_MILLIS;
      for (Iterator<Map.Entry<K, Charge>> entries = charges.entrySet().iterator();
          entries.hasNext(); ) {
        Map.Entry<K, Charge> entry = entries.next();
        Charge charge = entry.getValue();
        if (!check.isHeld(
            entry.getKey(), nowMillis - charge.firstMillis, nowMillis - charge.latestMillis)) {
          totalWeight -= charge.weight;
          entries.remove();
        }
      }
    }
  }
}
