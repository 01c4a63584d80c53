package org.quorate.testkit.fault;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.StatusRequest;
import org.quorate.testkit.history.CallResult;

/** Sends more than the nodes can serve, straight to their listen ports. */
final class Floods {
  private static final int BURST_SIZE = 200;
  private static final int HOT_KEY_COUNT = 1_000;
  private static final int OVERLOAD_CLIENT_COUNT = 16;
  private static final int MAX_CALL_COUNT = 10_000;
  private static final long CALL_TIMEOUT_MILLIS = 20_000;
  private static final String LARGE_KEY = "flood/large";

  private final RunLog log;
  private final Invite invite;

  Floods(RunLog log, Invite invite) {
    this.log = log;
    this.invite = invite;
  }

  /** Starts sending random datagrams, some with a valid version and flags, to {@code node}. */
  Closeable startOutsiderFlood(Peer node, Random random) throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    InetSocketAddress target = DirectSession.getListenAddress(node);
    byte[] bytes = new byte[1 << 16];
    random.nextBytes(bytes);
    return startBursts(
        channel,
        () -> {
          for (int count = 0; count < BURST_SIZE; count++) {
            int offset = random.nextInt(bytes.length / 2);
            bytes[offset] = (byte) random.nextInt(0x20);
            int length = random.nextInt(count == 0 ? bytes.length / 2 : 1_300);
            channel.send(ByteBuffer.wrap(bytes, offset, length), target);
          }
          log.addCount("floods.outsider_datagrams", BURST_SIZE);
        });
  }

  /** Starts sending reads of a large value, lock requests and status requests to {@code node}. */
  Closeable startMemberFlood(Peer node, Random random) throws IOException {
    DirectSession member = new DirectSession(invite);
    member
        .commitRequest(
            TransactionRequest.newBuilder()
                .put(LARGE_KEY, new byte[Limits.MAX_VALUE_BYTES])
                .build(),
            CALL_TIMEOUT_MILLIS)
        .join();
    member.setInboundFilter(message -> false);
    return startBursts(
        member::close,
        () -> {
          member
              .getLoop()
              .submit(
                  () -> {
                    for (int count = 0; count < BURST_SIZE; count++) {
                      member.send(
                          node, createRequest(random).setRequestId(random.nextLong()).build());
                    }
                    return true;
                  })
              .join();
          log.addCount("floods.member_requests", BURST_SIZE);
        });
  }

  /** Starts 16 clients that keep 10,000 transactions in flight, half of them on hot keys. */
  Closeable startOverload(Random random) throws IOException {
    List<DirectSession> clients = new ArrayList<>();
    while (clients.size() < OVERLOAD_CLIENT_COUNT) {
      clients.add(new DirectSession(invite));
    }
    Semaphore permits = new Semaphore(MAX_CALL_COUNT);
    return startBursts(
        () -> clients.forEach(DirectSession::close),
        () -> {
          RunLog.sleepMillis(50);
          for (int count = 0; count < BURST_SIZE && permits.tryAcquire(); count++) {
            TransactionRequest request =
                TransactionRequest.newBuilder()
                    .put("flood/" + random.nextLong(), new byte[100])
                    .put(
                        "flood/"
                            + (random.nextBoolean()
                                ? random.nextLong()
                                : random.nextInt(HOT_KEY_COUNT)),
                        new byte[100])
                    .build();
            log.addCount("floods.overload.offered", 1);
            var unused =
                clients
                    .get(count % OVERLOAD_CLIENT_COUNT)
                    .commitRequest(request, CALL_TIMEOUT_MILLIS)
                    .thenAccept(
                        result -> {
                          permits.release();
                          log.addCount("floods.overload." + CallResult.fromResult(result), 1);
                        });
          }
        });
  }

  private static Message.Builder createRequest(Random random) {
    Message.Builder message = Message.newBuilder();
    int kind = random.nextInt(100);
    if (kind < 5) {
      return message.setStatusRequest(StatusRequest.getDefaultInstance());
    }
    ByteString key = ByteString.copyFromUtf8(kind < 15 ? LARGE_KEY : "flood/" + random.nextLong());
    if (kind < 70) {
      return message.setReadRequest(
          ReadRequest.newBuilder().addEntries(ReadRequest.Entry.newBuilder().setKey(key)));
    }
    long nowMillis = System.currentTimeMillis();
    return message.setLockRequest(
        LockRequest.newBuilder()
            .setTransactionId(
                ByteString.copyFrom(
                    TransactionId.create(System.currentTimeMillis(), random).toByteArray()))
            .setAttemptId(random.nextLong() | 1)
            .setPriority(nowMillis)
            .setTimestamp(1)
            .setExpiresAtMillis(nowMillis + CALL_TIMEOUT_MILLIS)
            .setRecoveryDelayMillis(1_000)
            .addEntries(
                LockRequest.Entry.newBuilder()
                    .setKey(key)
                    .setMode(LockRequest.Mode.VOTE)
                    .setChange(
                        Change.newBuilder()
                            .setReplace(Change.Replace.newBuilder().setValue(key)))));
  }

  private Closeable startBursts(Closeable sender, RepeatedTask.Step burst) {
    RepeatedTask task = new RepeatedTask(log, "flood", burst);
    return () -> {
      task.close();
      sender.close();
    };
  }
}
