<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quorate</groupId>
    <artifactId>quorate-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>quorate-procedure</artifactId>
  <name>Quorate procedures</name>
  <description>Publishes procedures, and lets a node on the same class path run them.</description>

  <properties>
    <cel.version>0.15.0</cel.version>
    <guava.package>com.google.common.</guava.package>
  </properties>

  <!--
    CEL needs protobuf-java, whose classes include those of protobuf-javalite. The jar has its own
    relocated copy. Before packaging, protobuf-java has to precede protobuf-javalite on the class
    path, so CEL comes first here, and this module comes first in the POMs that use it.
  -->
  <dependencies>
    <dependency>
      <groupId>dev.cel</groupId>
      <artifactId>compiler</artifactId>
      <version>${cel.version}</version>
      <exclusions>
        <exclusion>
          <groupId>com.google.guava</groupId>
          <artifactId>guava</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.cel</groupId>
      <artifactId>runtime</artifactId>
      <version>${cel.version}</version>
      <exclusions>
        <exclusion>
          <groupId>com.google.guava</groupId>
          <artifactId>guava</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
      <version>2.23.0</version>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <version>0.30.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Otherwise a second build would shade the shaded jar. -->
          <forceCreation>true</forceCreation>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <id>relocate</id>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <artifactSet combine.self="override">
                <includes>${cel.artifacts}</includes>
              </artifactSet>
              <relocations combine.self="override">
                <relocation>
                  <pattern>com.google.common.</pattern>
                  <shadedPattern>${guava.package}</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>com.google.</pattern>
                  <shadedPattern>org.quorate.shaded.cel.google.</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>dev.cel.</pattern>
                  <shadedPattern>org.quorate.shaded.cel.</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>org.antlr.</pattern>
                  <shadedPattern>org.quorate.shaded.cel.antlr.</shadedPattern>
                </relocation>
                <relocation>
                  <pattern>org.threeten.</pattern>
                  <shadedPattern>org.quorate.shaded.cel.threeten.</shadedPattern>
                </relocation>
              </relocations>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>release</id>
      <properties>
        <guava.package>org.quorate.shaded.google.common.</guava.package>
      </properties>
    </profile>
  </profiles>
</project>
