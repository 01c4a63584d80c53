package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import picocli.CommandLine.Option;

/** The {@code --invite} option, and the environment variable that it overrides. */
final class InviteOption {
  private static final String VARIABLE_NAME = "QUORATE_INVITE";

  @Option(
      names = "--invite",
      paramLabel = "FILE",
      description = "File with the network's invite. Default: the invite in QUORATE_INVITE.")
  private @Nullable Path file;

  boolean hasFile() {
    return file != null;
  }

  /** Returns the invite, or null if neither the option nor the variable is set. */
  @Nullable Invite findInvite() {
    return file == null && Strings.isNullOrEmpty(System.getenv(VARIABLE_NAME)) ? null : getInvite();
  }

  /** Returns the invite, which is required. */
  Invite getInvite() {
    return readRequired(Invite::parse);
  }

  /** Returns the text of the invite, which is required and may have a later format. */
  String getText() {
    return readRequired(
        text -> {
          Invite.parseNetworkId(text);
          return text;
        });
  }

  /** Returns the invite in {@code file}. */
  static Invite readInvite(Path file) {
    return readFile(file, Invite::parse);
  }

  private <T> T readRequired(Function<String, T> parser) {
    if (file != null) {
      return readFile(file, parser);
    }
    String text = Strings.nullToEmpty(System.getenv(VARIABLE_NAME));
    checkArgument(
        !text.isEmpty(),
        "no invite: pass --invite FILE, or set %s to the invite itself",
        VARIABLE_NAME);
    return parseText(text, VARIABLE_NAME, parser);
  }

  private static <T> T readFile(Path file, Function<String, T> parser) {
    checkArgument(
        !file.toString().startsWith("quorate:"),
        "--invite takes a file name; put the invite itself in %s",
        VARIABLE_NAME);
    return parseText(
        SecretFiles.readText("invite", file, Invite.MAX_TEXT_LENGTH),
        "invite file " + file,
        parser);
  }

  private static <T> T parseText(String text, String source, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(source + ": " + exception.getMessage(), exception);
    }
  }
}
