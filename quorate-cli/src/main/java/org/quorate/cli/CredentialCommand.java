package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(
    name = "credential",
    description = "Issue and revoke the invites of members and nodes, or replace the full invite.",
    subcommands = {
      CredentialCreateCommand.class,
      CredentialRevokeCommand.class,
      StartReplacementCommand.class,
      FinishReplacementCommand.class
    },
    footer = {
      "%nEach of these needs a full invite.",
      "%nExample:",
      "  quorate credential create --invite network/invite --subject ada --allow 'read:calendar/*'"
    })
final class CredentialCommand {}
