package org.quorate.testkit.fault;

import java.io.IOException;
import java.net.URI;
import org.quorate.api.Invite;
import org.quorate.client.RecordClient;

/** Creates the clients of a gateway, whose module the testkit does not depend on. */
public interface GatewayConnector {
  /** Returns a client that uses only {@code gateway}. */
  RecordClient connectHttp(Invite invite, URI gateway) throws IOException;

  /** Returns a client that uses {@code gateway} while UDP fails. */
  RecordClient connectFallback(Invite invite, URI gateway) throws IOException;
}
