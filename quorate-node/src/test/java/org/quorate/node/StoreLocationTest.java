package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @ValueSource(strings = {"class/dmi/id/product_uuid", "disk/serial", "disk/partition/device/wwid"})
  void hashesSerialNumbersOfMachineAndDisk(String name, @TempDir Path sysfsDirectory)
      throws Exception {
    String script =
        "mkdir -p disk/partition dev/block $(dirname $0)"
            + " && ln -s ../../disk/partition dev/block/$(stat -c %Hd:%Ld .)";
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", script, name);
    assertThat(shell.directory(sysfsDirectory.toFile()).start().waitFor()).isZero();
    assertThat(StoreLocation.hashSerialNumbers(sysfsDirectory, sysfsDirectory)).isZero();
    Files.writeString(sysfsDirectory.resolve(name), "original\n");
    long originalHash = StoreLocation.hashSerialNumbers(sysfsDirectory, sysfsDirectory);

    Files.writeString(sysfsDirectory.resolve(name), "clone\n");

    assertThat(StoreLocation.hashSerialNumbers(sysfsDirectory, sysfsDirectory))
        .isNotIn(originalHash, 0L);
  }
}
