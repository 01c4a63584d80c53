<?xml version="1.0" encoding="UTF-8"?>
<!-- Builds this example against a release: mvn -f standalone-pom.xml -Dquorate.repository=file:DIR test -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>org.example</groupId>
  <artifactId>lisbet-commons</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <quorate.version>0.4.0</quorate.version>
  </properties>

  <repositories>
    <repository>
      <id>quorate</id>
      <url>${quorate.repository}</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-client</artifactId>
      <version>${quorate.version}</version>
    </dependency>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-http-client</artifactId>
      <version>${quorate.version}</version>
    </dependency>
    <!-- Demo runs nodes. An app that runs them only in its tests uses the scope "test". -->
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-test-cluster</artifactId>
      <version>${quorate.version}</version>
    </dependency>
    <!-- Only the steward's service publishes procedures. A phone does not need this. -->
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-procedure</artifactId>
      <version>${quorate.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.jr</groupId>
      <artifactId>jackson-jr-objects</artifactId>
      <version>2.23.0</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>5.14.5</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.14.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <failIfNoTests>true</failIfNoTests>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
