package org.quorate.cli;

import java.io.IOException;
import java.util.List;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.status.NodeStatus;
import org.quorate.protocol.Peer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "finish-replacement",
    description =
        "End the replaced full invite and all that it issued, and print the invite to keep.",
    footer = {
      "%nExample:",
      "  quorate credential finish-replacement --invite new-invite > final-invite"
    })
final class FinishReplacementCommand extends ClientCommand {
  @Option(
      names = "--force",
      description = "Proceed although some nodes still run with the old secret. They stop.")
  private boolean isForced;

  @Override
  public Integer call() throws IOException {
    int secretNumber = inviteOption.getInvite().getPrincipal().secretNumber();
    CredentialIssuer issuer = new CredentialIssuer(inviteOption.getInvite());
    return runWithClient(
        client -> {
          List<Peer> oldNodes = isForced ? List.of() : findOldNodes(client, secretNumber);
          if (!oldNodes.isEmpty()) {
            printError(
                "these nodes still run with the old secret, and would stop: "
                    + oldNodes
                    + "; restart them with new invites first, or pass --force");
            return ExitCodes.REFUSED;
          }
          printInvite(issuer.finishReplacement(client));
          return ExitCodes.SUCCESS;
        });
  }

  private static List<Peer> findOldNodes(QuorateClient client, int secretNumber) {
    return client.getOperatorCalls().getStatusOfAllNodes().nodes().stream()
        .filter(node -> node.reply() != null && node.reply().getSecretNumber() < secretNumber)
        .map(NodeStatus::peer)
        .toList();
  }
}
