package org.quorate.protocol;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.util.List;
import org.quorate.api.Invite;
import org.quorate.api.Principal;

/**
 * One generation of a network. A transaction ID with a tag belongs to exactly one.
 *
 * @param earlierGenerations the adopted generations that this one descends from, as far as known
 */
public record IdScope(String networkId, long generation, List<Long> earlierGenerations) {
  /** The scope of a network that has no invite, such as a simulated one. */
  public static final IdScope WITHOUT_INVITE = new IdScope("", 0, ImmutableList.of());

  /** Returns the scope of the IDs that the holder of {@code invite} creates. */
  public static IdScope fromInvite(Invite invite) {
    return new IdScope(
        invite.getNetworkId(),
        invite.getGeneration(),
        invite.getData().getEarlierGenerationsList());
  }

  /**
   * Returns whether an adoption or a restore has made this generation, so that only its own IDs
   * lock.
   */
  public boolean isAdopted() {
    return generation != 0;
  }

  /** Returns whether this generation is known to descend from generation {@code number}. */
  public boolean hasEarlierGeneration(long number) {
    return number == 0 ? isAdopted() : earlierGenerations.contains(number);
  }

  /** Returns the text that the tags hash. IDs are stored, so it must never change. */
  public String getName() {
    return formatName(generation);
  }

  /** Returns the tags of the IDs that {@code principal} creates in this generation. */
  public List<TransactionIdTag> createTags(Principal principal) {
    return createTags(principal, ImmutableList.of(generation));
  }

  private List<TransactionIdTag> createTags(Principal principal, Iterable<Long> generations) {
    ImmutableList.Builder<TransactionIdTag> tags = ImmutableList.builder();
    for (long other : generations) {
      tags.add(TransactionIdTag.createBoundTag(formatName(other)).restrictTo(principal));
      tags.add(TransactionIdTag.createPortableTag(formatName(other)).restrictTo(principal));
    }
    return tags.build();
  }

  /**
   * Returns the tags of {@code principal} in the earlier generations. Releases before 0.3.0 used
   * those of generation 0 in every generation.
   */
  public List<TransactionIdTag> createEarlierTags(Principal principal) {
    return isAdopted()
        ? createTags(principal, Iterables.concat(earlierGenerations, ImmutableSet.of(0L)))
        : ImmutableList.of();
  }

  private String formatName(long number) {
    return number == 0 ? networkId : networkId + "/" + Long.toUnsignedString(number);
  }
}
