package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Permission;
import org.quorate.client.CredentialIssuer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "create",
    description = "Print an invite for a member or a node. Contacts no node.",
    footer = {
      "%nRIGHTS is a comma-separated list of read, write, append, debit, credit and own.",
      "KEYS is one key, or a prefix that ends in *.",
      "call:NAME allows a procedure, or those with a prefix that ends in *.",
      "%nExample:",
      "  quorate credential create --invite network/invite --subject ada --expires 30d \\",
      "    --allow 'read,write:calendar/*' read,debit:deposit/ada 'credit:deposit/*'"
    })
final class CredentialCreateCommand extends ClientCommand {
  @Option(
      names = "--subject",
      required = true,
      paramLabel = "NAME",
      description = "The holder, by which the credential is revoked.")
  private String subject;

  @Option(
      names = "--allow",
      arity = "1..*",
      paramLabel = "RIGHTS:KEYS",
      description = "What the member may do. Repeatable.")
  private List<String> permissions = new ArrayList<>();

  @Option(
      names = "--node",
      description = "Issue an invite that runs nodes, in place of a member's.")
  private boolean isNode;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "With --node: the failure zone of its nodes, which overrides their --zone.")
  private @Nullable String zone;

  @Option(
      names = "--volunteer",
      description =
          "With --node: its nodes and all other volunteers together get no majority of a shard.")
  private boolean isVolunteer;

  @Option(
      names = "--expires",
      paramLabel = "DURATION",
      description = "How long the invite is valid. Default: until it is revoked.")
  private @Nullable Duration lifetime;

  @Override
  public Integer call() {
    checkArgument(
        isNode || !permissions.isEmpty(), "pass --allow RIGHTS:KEYS for a member, or --node");
    checkArgument(
        !isNode || permissions.isEmpty(),
        "--node takes no --allow, because that invite only runs nodes");
    checkArgument(
        isNode || (zone == null && !isVolunteer),
        "--zone and --volunteer need --node, because a member owns no shard");
    CredentialIssuer issuer = new CredentialIssuer(inviteOption.getInvite());
    printInvite(
        isNode
            ? issuer.createNodeInvite(subject, lifetime, zone, isVolunteer)
            : issuer.createMemberInvite(
                subject, permissions.stream().map(Permission::parse).toList(), lifetime));
    return ExitCodes.SUCCESS;
  }
}
