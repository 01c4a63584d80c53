package org.quorate.cli;

import static com.google.common.base.Preconditions.checkState;

import com.offbynull.portmapper.gateway.Bus;
import com.offbynull.portmapper.mapper.MappedPort;
import com.offbynull.portmapper.mapper.MapperIoUtils;
import com.offbynull.portmapper.mapper.MapperIoUtils.BytesToResponseTransformer;
import com.offbynull.portmapper.mapper.MapperIoUtils.TcpRequest;
import com.offbynull.portmapper.mapper.PortMapper;
import com.offbynull.portmapper.mapper.PortType;
import com.offbynull.portmapper.mappers.upnpigd.PortMapperUpnpIgdPortMapper;
import com.offbynull.portmapper.mappers.upnpigd.externalmessages.AddPortMappingUpnpIgdRequest;
import com.offbynull.portmapper.mappers.upnpigd.externalmessages.AddPortMappingUpnpIgdResponse;
import com.offbynull.portmapper.mappers.upnpigd.externalmessages.DeletePortMappingUpnpIgdRequest;
import com.offbynull.portmapper.mappers.upnpigd.externalmessages.DeletePortMappingUpnpIgdResponse;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.jspecify.annotations.Nullable;

/**
 * Maps ports on a UPnP router that grants only permanent leases. Those have the duration 0, which
 * the library's own mapper rejects.
 */
final class PermanentLeaseMapper implements PortMapper {
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;

  private record Mapping(
      PortType getPortType,
      int getInternalPort,
      int getExternalPort,
      @Nullable InetAddress getExternalAddress,
      long getLifetime)
      implements MappedPort {}

  private final Bus network;
  private final InetAddress sourceAddress;
  private final URL controlUrl;
  private final String serviceType;

  /** Creates a mapper for the service that the library has discovered as {@code router}. */
  PermanentLeaseMapper(PortMapperUpnpIgdPortMapper router) {
    sourceAddress = router.getSourceAddress();
    try {
      network = (Bus) FieldUtils.readField(router, "networkBus", /* forceAccess= */ true);
      controlUrl = (URL) FieldUtils.readField(router, "controlUrl", /* forceAccess= */ true);
      serviceType = (String) FieldUtils.readField(router, "serviceType", /* forceAccess= */ true);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read the fields of " + router.getClass(), exception);
    }
  }

  @Override
  public MappedPort mapPort(PortType type, int internalPort, int externalPort, long lifetime)
      throws InterruptedException {
    AddPortMappingUpnpIgdRequest request =
        new AddPortMappingUpnpIgdRequest(
            controlUrl.getAuthority(),
            controlUrl.getFile(),
            serviceType,
            /* remoteHost= */ null,
            externalPort,
            type,
            internalPort,
            sourceAddress,
            /* enabled= */ true,
            /* description= */ "quorate",
            /* leaseDuration= */ 0);
    sendRequest(request.dump(), AddPortMappingUpnpIgdResponse::new);
    return new Mapping(type, internalPort, externalPort, null, Long.MAX_VALUE);
  }

  @Override
  public MappedPort refreshPort(MappedPort port, long lifetime) throws InterruptedException {
    return mapPort(port.getPortType(), port.getInternalPort(), port.getExternalPort(), lifetime);
  }

  @Override
  public void unmapPort(MappedPort port) throws InterruptedException {
    DeletePortMappingUpnpIgdRequest request =
        new DeletePortMappingUpnpIgdRequest(
            controlUrl.getAuthority(),
            controlUrl.getFile(),
            serviceType,
            /* remoteHost= */ null,
            port.getExternalPort(),
            port.getPortType());
    sendRequest(request.dump(), DeletePortMappingUpnpIgdResponse::new);
  }

  @Override
  public InetAddress getSourceAddress() {
    return sourceAddress;
  }

  private void sendRequest(byte[] content, BytesToResponseTransformer parser)
      throws InterruptedException {
    int port = controlUrl.getPort() < 0 ? controlUrl.getDefaultPort() : controlUrl.getPort();
    InetSocketAddress address = new InetSocketAddress(controlUrl.getHost(), port);
    TcpRequest request = new TcpRequest(sourceAddress, address, content, unused -> content, parser);
    MapperIoUtils.performTcpRequests(network, List.of(request), REQUEST_TIMEOUT_MILLIS);
    checkState(request.getResponse() != null, "%s has not accepted the request", controlUrl);
  }
}
