package org.quorate.cli;

import org.quorate.client.CredentialIssuer;
import picocli.CommandLine.Command;

@Command(
    name = "start-replacement",
    description =
        "Print a full invite with a new secret, to replace a leaked one. Contacts no node.",
    footer = {
      "%nRun it once. Restart each node with the result, or with a node's invite issued from it.",
      "Then issue the members new invites, and run finish-replacement.",
      "%nExample:",
      "  quorate credential start-replacement --invite network/invite > new-invite"
    })
final class StartReplacementCommand extends ClientCommand {
  @Override
  public Integer call() {
    printInvite(new CredentialIssuer(inviteOption.getInvite()).createReplacementInvite());
    return ExitCodes.SUCCESS;
  }
}
