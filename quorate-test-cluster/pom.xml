<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quorate</groupId>
    <artifactId>quorate-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>quorate-test-cluster</artifactId>
  <name>Quorate test cluster</name>
  <description>An in-process Quorate network for applications' tests.</description>

  <dependencies>
    <!-- First, for the order of the class path; see its POM. -->
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-procedure</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
