package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreLocationTest {
  @ParameterizedTest
  @CsvSource({"0, false", "1, true", "3, true"})
  void omitsHardwareAddressesThatSoftwareAssigned(
      int assignmentType, boolean isOmitted, @TempDir Path sysfsDirectory) throws IOException {
    assertThat(StoreLocation.listHardwareAddresses(sysfsDirectory)).isNotEmpty();

    for (NetworkInterface device : Collections.list(NetworkInterface.getNetworkInterfaces())) {
      Path directory = Files.createDirectory(sysfsDirectory.resolve(device.getName()));
      Files.writeString(directory.resolve("addr_assign_type"), assignmentType + "\n");
    }

    assertThat(StoreLocation.listHardwareAddresses(sysfsDirectory).isEmpty()).isEqualTo(isOmitted);
  }
}
