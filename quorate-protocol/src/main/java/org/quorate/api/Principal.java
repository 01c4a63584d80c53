package org.quorate.api;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Locale;

/**
 * The holder of an invite, as its credential describes it.
 *
 * @param subject the name under which the credential was issued; empty for an administrator
 * @param permissions what a member may do; the other kinds are unrestricted
 * @param issuedMillis the issuer's clock, in milliseconds since 1970
 * @param expiryMillis the network time at which access ends, or {@link #NO_EXPIRY}
 * @param secretNumber how often the full invite had been replaced when it issued the credential
 * @param zone the failure zone of a node, which overrides the node's own setting; empty for none
 * @param isVolunteer whether this is one of the nodes that together get no majority of a shard
 */
public record Principal(
    Kind kind,
    String subject,
    List<Permission> permissions,
    long issuedMillis,
    long expiryMillis,
    int secretNumber,
    String zone,
    boolean isVolunteer) {
  /** The expiry of a credential that lasts until it is revoked. */
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** The holder of a network's first full invite. */
  public static final Principal ADMINISTRATOR =
      new Principal(Kind.ADMINISTRATOR, "", ImmutableList.of(), 0, NO_EXPIRY, 0);

  /** A peer that has proved nothing: a member with no subject and no permissions. */
  public static final Principal ANONYMOUS = createMember("", ImmutableList.of());

  /** The kinds of invite. */
  public enum Kind {
    /** A full invite, which also issues and revokes credentials. */
    ADMINISTRATOR,
    /**
     * Runs nodes. A client with it gets no records, but modified code reads and writes them all.
     */
    NODE,
    /** A client with the listed permissions only. */
    MEMBER
  }

  /** Copies {@code permissions}. */
  public Principal {
    permissions = ImmutableList.copyOf(permissions);
  }

  /** Creates a principal that has no zone and is no volunteer. */
  public Principal(
      Kind kind,
      String subject,
      List<Permission> permissions,
      long issuedMillis,
      long expiryMillis,
      int secretNumber) {
    this(kind, subject, permissions, issuedMillis, expiryMillis, secretNumber, "", false);
  }

  /** Returns a member without an expiry. */
  public static Principal createMember(String subject, List<Permission> permissions) {
    return new Principal(Kind.MEMBER, subject, permissions, 0, NO_EXPIRY, 0);
  }

  /** Returns the kind and the subject for a message, such as {@code member "ada"}. */
  public String describeHolder() {
    return kind == Kind.ADMINISTRATOR
        ? "the administrator"
        : kind.name().toLowerCase(Locale.ROOT) + " \"" + subject + "\"";
  }

  /** Returns whether the holder is restricted to its permissions, and may break the protocol. */
  public boolean isMember() {
    return kind == Kind.MEMBER;
  }

  /** Returns whether the holder is unrestricted, or a permission lists {@code right} on the key. */
  public boolean hasRight(Right right, String key) {
    for (Permission permission : permissions) {
      if (permission.rights().contains(right) && permission.coversKey(key)) {
        return true;
      }
    }
    return !isMember();
  }
}
