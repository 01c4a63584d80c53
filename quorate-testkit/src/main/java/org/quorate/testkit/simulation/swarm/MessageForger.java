package org.quorate.testkit.simulation.swarm;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.DishonestClient.AttemptName;

/**
 * Draws messages of every kind for a dishonest client, by reflection, so that new kinds and fields
 * are covered too. Most values are plausible, so that many messages pass the first checks.
 */
final class MessageForger {
  private static final int MAX_DEPTH = 6;
  private static final double IMPLAUSIBLE_FRACTION = 0.02;
  private static final List<Long> EXTREME_NUMBERS =
      List.of(
          0L,
          -1L,
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          1L << 61,
          (1L << 62) - 1,
          (long) Integer.MAX_VALUE);
  private static final List<String> COMMIT_KINDS =
      List.of(
          "LockRequest", "LockRequest", "RegisterRequest", "OutcomeAnnouncement", "OutcomeRequest");
  private static final Set<String> REQUIRED_FIELDS =
      Set.of(
          "TransactionId",
          "AttemptId",
          "AttemptNonce",
          "Key",
          "Timestamp",
          "Priority",
          "ExpiresAtMillis",
          "Proposal",
          "Decision",
          "Mode");

  private final Choices choices;
  private final DishonestClient client;
  private final List<String> writableKeys;
  private final List<String> otherKeys;
  private final Map<Class<?>, List<Method>> settersByClass = new HashMap<>();
  private AttemptName attempt;

  MessageForger(
      Choices choices, DishonestClient client, List<String> writableKeys, List<String> otherKeys) {
    this.choices = choices;
    this.client = client;
    this.writableKeys = writableKeys;
    this.otherKeys = otherKeys;
    this.attempt = client.createAttempt();
  }

  /** Returns a message that names {@code named} wherever it names an attempt. */
  Message.Builder drawMessage(AttemptName named) {
    attempt = named;
    Message.Builder message = Message.newBuilder().setIsImport(choices.drawChance(0.1));
    String suffix = choices.drawChance(0.7) ? choices.drawElement(COMMIT_KINDS) : "";
    setField(
        message,
        choices.drawElement(
            listSetters(message).stream()
                .filter(
                    setter ->
                        setter.getName().endsWith(suffix)
                            && !setter.getParameterTypes()[0].isPrimitive())
                .toList()),
        0);
    if (message.hasRegisterRequest() && choices.drawChance(0.7)) {
      RegisterRequest.Builder request = message.getRegisterRequest().toBuilder();
      KeyChange.Builder receipt =
          KeyChange.newBuilder()
              .setKey(attempt.getReceiptKey())
              .setChange(
                  RequestPlanner.createReceiptChange(
                      Receipt.newBuilder().setAborted(choices.drawChance(0.2))));
      message.setRegisterRequest(
          request.setProposal(
              request.getProposal().toBuilder().clearConditions().addWrites(receipt)));
    }
    return message;
  }

  private void setField(Object builder, Method setter, int depth) {
    try {
      setter.invoke(
          builder, drawValue(setter.getName().substring(3), setter.getParameterTypes()[0], depth));
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot call " + setter, exception);
    }
  }

  private Object drawValue(String field, Class<?> type, int depth)
      throws ReflectiveOperationException {
    if (type == boolean.class) {
      return choices.drawChance(0.5);
    } else if (type == long.class) {
      return drawNumber(field);
    } else if (type.isPrimitive()) {
      return (int) drawNumber(field);
    } else if (type == String.class) {
      return choices.drawElement(writableKeys);
    } else if (type == ByteString.class) {
      return drawBytes(field);
    } else if (type.isEnum()) {
      // The last constant is UNRECOGNIZED.
      return type.getEnumConstants()[choices.drawInteger(0, type.getEnumConstants().length - 2)];
    }
    MessageLite.Builder builder = (MessageLite.Builder) type.getMethod("newBuilder").invoke(null);
    for (Method setter :
        choices.drawElements(listSetters(builder), depth < MAX_DEPTH ? Integer.MAX_VALUE : 0)) {
      int count =
          setter.getName().startsWith("add")
              ? choices.drawInteger(0, 2)
              : choices.drawChance(
                      REQUIRED_FIELDS.contains(setter.getName().substring(3)) ? 0.98 : 0.6)
                  ? 1
                  : 0;
      for (; count > 0; count--) {
        setField(builder, setter, depth + 1);
      }
    }
    return builder.build();
  }

  private long drawNumber(String field) {
    if (choices.drawChance(IMPLAUSIBLE_FRACTION)) {
      return choices.drawElement(EXTREME_NUMBERS);
    }
    if (field.endsWith("Timestamp") || field.equals("ReadBound") || field.equals("Priority")) {
      return client.getTimestamp() + 1_000L * choices.drawInteger(-2_000, 2_000);
    }
    return switch (field) {
      case "AttemptId" -> attempt.attemptId();
      case "AttemptNonce" -> attempt.nonce();
      case "ExpiresAtMillis" -> Long.MAX_VALUE;
      case "Ballot" -> choices.drawInteger(0, 2);
      default ->
          field.endsWith("Millis")
              ? choices.drawLogUniform(1, 100_000)
              : choices.drawLogUniform(1, 30) - 1;
    };
  }

  private ByteString drawBytes(String field) {
    if (choices.drawChance(IMPLAUSIBLE_FRACTION)) {
      return KeyLayout.PARTITIONED.hashKey(Keys.encodeKey(choices.drawElement(otherKeys)));
    }
    return switch (field) {
      case "TransactionId" -> attempt.transactionId();
      case "Key", "Keys" ->
          choices.drawChance(0.15)
              ? attempt.getReceiptKey()
              : Keys.encodeKey(
                  choices.drawElement(choices.drawChance(0.75) ? writableKeys : otherKeys));
      case "Learner", "Backups", "Holder", "Owners", "Peer" ->
          choices.drawElement(client.listPeers()).encode();
      default -> ByteString.copyFromUtf8(choices.drawElement(List.of("", "x", "7", "900")));
    };
  }

  private List<Method> listSetters(Object builder) {
    return settersByClass.computeIfAbsent(
        builder.getClass(),
        type ->
            Stream.of(type.getMethods())
                .filter(
                    method ->
                        method.getName().matches("(set|add)(?!All)[A-Z].*")
                            && method.getParameterCount() == 1
                            && !MessageLite.Builder.class.isAssignableFrom(
                                method.getParameterTypes()[0])
                            && !(method.getName().endsWith("Value")
                                && method.getParameterTypes()[0] == int.class)
                            && !(method.getName().endsWith("Bytes")
                                && method.getParameterTypes()[0] == ByteString.class))
                .sorted(Comparator.comparing(Method::getName))
                .toList());
  }
}
