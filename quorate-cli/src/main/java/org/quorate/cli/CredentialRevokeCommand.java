package org.quorate.cli;

import java.io.IOException;
import java.util.Map;
import org.quorate.client.CredentialIssuer;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "revoke",
    description = "End every credential that a subject was issued so far.",
    footer = {
      "%nEvery reachable node refuses them within 60 s. A credential issued afterwards is valid.",
      "%nExample:",
      "  quorate credential revoke --invite network/invite --subject ada"
    })
final class CredentialRevokeCommand extends ClientCommand {
  @Option(
      names = "--subject",
      required = true,
      paramLabel = "NAME",
      description = "The member or node.")
  private String subject;

  @Override
  public Integer call() throws IOException {
    CredentialIssuer issuer = new CredentialIssuer(inviteOption.getInvite());
    return runWithClient(
        client -> {
          issuer.revokeCredentials(client, subject);
          printResult(
              () -> JsonForms.formatFields(Map.of("revoked", subject)), () -> "revoked " + subject);
          return ExitCodes.SUCCESS;
        });
  }
}
