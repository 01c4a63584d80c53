<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quorate</groupId>
    <artifactId>quorate-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>quorate-client</artifactId>
  <name>Quorate client</name>
  <description>The Java client of Quorate.</description>

  <properties>
    <animal.sniffer.skip>false</animal.sniffer.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
