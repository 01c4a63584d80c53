package org.quorate.client.http;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Uses the app's proxies only for HTTPS, because a proxy could read any other request's invite. */
final class TlsProxySelector extends ProxySelector {
  private final @Nullable ProxySelector appSelector;

  TlsProxySelector(@Nullable ProxySelector appSelector) {
    this.appSelector = appSelector;
  }

  @Override
  public List<Proxy> select(URI uri) {
    return appSelector != null && "https".equals(uri.getScheme())
        ? appSelector.select(uri)
        : ImmutableList.of(Proxy.NO_PROXY);
  }

  @Override
  public void connectFailed(URI uri, SocketAddress address, IOException failure) {
    if (appSelector != null) {
      appSelector.connectFailed(uri, address, failure);
    }
  }
}
