package org.quorate.node.replica;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Lineage;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.WriteMark;

/** The starts that this store has seen, and the two rollback checks of R7. */
public final class StartLineage {
  private static final int MAX_START_COUNT = 256;
  private static final ByteString KEY = NodeStore.createMetadataKey("lineage");

  private final NodeStore store;
  private final List<Lineage.Start> starts;
  private final long incarnation;
  private final long location;
  private final long serialHash;
  private long evictedSequence;

  /**
   * Records the start of {@code incarnation}. Nothing may have been synced since the store opened.
   *
   * @param isAuthentic false if the store was copied or restored
   */
  public StartLineage(NodeStore store, long incarnation, boolean isAuthentic) {
    this.store = store;
    this.incarnation = incarnation;
    Lineage stored = store.getMessage(KEY, Lineage.parser());
    starts = new ArrayList<>(stored.getStartsList());
    evictedSequence = stored.getEvictedSequence();
    location = stored.getLocation();
    serialHash = stored.getSerialHash();
    if (!starts.isEmpty()) {
      Lineage.Start last = starts.remove(starts.size() - 1);
      starts.add(
          last.toBuilder()
              .setMark(last.getMark().toBuilder().setSequence(store.getSyncedSequence()))
              .build());
    }
    evictStarts();
    starts.add(
        Lineage.Start.newBuilder()
            .setMark(WriteMark.newBuilder().setIncarnation(incarnation))
            .setLocation(location)
            .setSerialHash(serialHash)
            .build());
    if (isAuthentic) {
      writeStarts();
    } else {
      distrustStarts(starts.size() - 1);
    }
  }

  /**
   * Records a hash of the volume and machine on which {@code storage} is about to start.
   *
   * @param serialHash a hash of their serial numbers, or 0 if none is readable
   */
  public static void recordLocation(Storage storage, long location, long serialHash) {
    NodeStore store = new NodeStore(storage, () -> 0);
    store.putMessage(
        KEY,
        store.getMessage(KEY, Lineage.parser()).toBuilder()
            .setLocation(location)
            .setSerialHash(serialHash)
            .build());
  }

  /** Returns whether the latest start of {@code storage} has recorded other hashes than these. */
  public static boolean hasOtherLocation(Storage storage, long location, long serialHash) {
    Lineage stored = new NodeStore(storage, () -> 0).getMessage(KEY, Lineage.parser());
    return hasChanged(stored.getLocation(), location)
        || hasChanged(stored.getSerialHash(), serialHash);
  }

  /** Records that the files of {@code storage}, which is about to start, may have been restored. */
  public static void suspectStarts(Storage storage) {
    NodeStore store = new NodeStore(storage, () -> 0);
    Lineage.Builder lineage = store.getMessage(KEY, Lineage.parser()).toBuilder();
    for (int index = 0; index < lineage.getStartsCount(); index++) {
      lineage.setStarts(index, lineage.getStarts(index).toBuilder().setSuspect(true));
    }
    store.putMessage(KEY, lineage.build());
  }

  /** Makes every start in {@code store} resumable, at an operator's request. */
  public static void adoptStarts(NodeStore store) {
    Lineage.Builder adopted = store.getMessage(KEY, Lineage.parser()).toBuilder().clearStarts();
    for (Lineage.Start start : store.getMessage(KEY, Lineage.parser()).getStartsList()) {
      adopted.addStarts(start.toBuilder().setDistrusted(false).setAdopted(true));
    }
    store.putMessage(KEY, adopted.build());
  }

  /** Returns whether no node has started on {@code store} since its adoption. */
  public static boolean isEveryStartAdopted(NodeStore store) {
    return Iterables.all(
        store.getMessage(KEY, Lineage.parser()).getStartsList(), Lineage.Start::getAdopted);
  }

  public long getIncarnation() {
    return incarnation;
  }

  public WriteMark getCurrentMark() {
    return WriteMark.newBuilder()
        .setIncarnation(incarnation)
        .setSequence(store.getSyncedSequence())
        .build();
  }

  /** Records that this start resumes a replica, after which co-owners witness its marks. */
  public void recordResumption() {
    int index = starts.size() - 1;
    starts.set(index, starts.get(index).toBuilder().setResumed(true).build());
    writeStarts();
    store.sync(() -> {});
  }

  /** Returns whether this store has seen the start of {@code other}. */
  public boolean contains(long other) {
    return findStart(other) != null;
  }

  /** Returns whether {@code other} is the last start of this store before the current one. */
  boolean isPreviousStart(long other) {
    return starts.size() >= 2 && starts.get(starts.size() - 2).getMark().getIncarnation() == other;
  }

  /**
   * Returns whether the replicas of {@code other} may resume: no rollback check has failed since,
   * and no earlier release made their latest adoption.
   */
  public boolean isTrusted(long other) {
    Lineage.Start start = findStart(other);
    return start != null
        && !start.getDistrusted()
        && (start.getAdopted() || !start.getAdoptedBeforeUpgrade());
  }

  /** Returns whether the start of {@code other} was on another volume or machine than this one. */
  public boolean isRelocatedSince(long other) {
    Lineage.Start start = findStart(other);
    return start != null
        && (hasChanged(start.getLocation(), location)
            || hasChanged(start.getSerialHash(), serialHash));
  }

  /** A hash of 0 is unknown, as in the starts of an earlier release. */
  private static boolean hasChanged(long earlierHash, long currentHash) {
    return earlierHash != 0 && currentHash != 0 && earlierHash != currentHash;
  }

  /** Returns whether the replicas of {@code other} may lack any vote, being suspect or adopted. */
  public boolean needsEveryOwner(long other) {
    Lineage.Start start = findStart(other);
    return start != null && (start.getSuspect() || start.getAdopted());
  }

  /** Returns whether an operator has adopted the start of {@code other}. */
  public boolean isAdopted(long other) {
    Lineage.Start start = findStart(other);
    return start != null && start.getAdopted();
  }

  /** Returns whether a release before 0.3.0 has adopted the start of {@code other}. */
  boolean isAdoptedBeforeUpgrade(long other) {
    Lineage.Start start = findStart(other);
    return start != null && start.getAdoptedBeforeUpgrade();
  }

  /**
   * Returns whether a co-owner has seen a write that this store lacks.
   *
   * @param named the incarnation that the witness's configuration names
   */
  public boolean isContradicted(long named, WriteMark witnessed) {
    if (witnessed.getIncarnation() == 0
        || witnessed.getIncarnation() == incarnation
        || isAdopted(named)) {
      return false;
    }
    Lineage.Start start = findStart(witnessed.getIncarnation());
    return start == null
        ? evictedSequence == 0 || evictedSequence < witnessed.getSequence()
        : start.getMark().getSequence() < witnessed.getSequence();
  }

  /**
   * Forbids resuming the replicas that may lack writes, because this store lacks {@code witnessed}.
   * The starts after the witnessed one followed the rollback. Unless one of them has resumed a
   * replica, they got their state from other owners.
   */
  public void distrustStartsBeforeRollback(WriteMark witnessed) {
    Lineage.Start start = findStart(witnessed.getIncarnation());
    int startCount = starts.indexOf(start) + 1;
    boolean areLaterStartsIntact =
        start != null
            && evictedSequence <= start.getMark().getSequence()
            && !Iterables.any(starts.subList(startCount, starts.size()), Lineage.Start::getResumed);
    distrustStarts(areLaterStartsIntact ? startCount : starts.size() - 1);
  }

  /**
   * Forbids resuming the replicas of the first {@code startCount} starts, after later restarts too.
   */
  private void distrustStarts(int startCount) {
    for (int index = 0; index < startCount; index++) {
      starts.set(
          index, starts.get(index).toBuilder().setDistrusted(true).setAdopted(false).build());
    }
    writeStarts();
  }

  /** Evicts the oldest starts that no stored replica names, until one more fits. */
  private void evictStarts() {
    Set<Long> namedIncarnations = new HashSet<>();
    for (RoleState state : store.loadTable(NodeStore.Table.ROLES, RoleState.parser())) {
      namedIncarnations.addAll(state.getConfiguration().getIncarnationsList());
      for (Configuration accepted : state.getAccepted().getConfigurationsList()) {
        namedIncarnations.addAll(accepted.getIncarnationsList());
      }
    }
    Iterator<Lineage.Start> oldestFirst = starts.iterator();
    while (starts.size() >= MAX_START_COUNT && oldestFirst.hasNext()) {
      Lineage.Start start = oldestFirst.next();
      if (!namedIncarnations.contains(start.getMark().getIncarnation())) {
        oldestFirst.remove();
        if (start.getResumed()) {
          evictedSequence = Math.max(evictedSequence, start.getMark().getSequence());
        }
      }
    }
  }

  private Lineage.@Nullable Start findStart(long other) {
    return Iterables.find(starts, start -> start.getMark().getIncarnation() == other, null);
  }

  private void writeStarts() {
    store.putMessage(
        KEY, Lineage.newBuilder().addAllStarts(starts).setEvictedSequence(evictedSequence).build());
  }
}
