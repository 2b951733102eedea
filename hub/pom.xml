<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.crosscut</groupId>
    <artifactId>crosscut</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>crosscut-hub</artifactId>
  <description>The hub's node and its half of a round.</description>

  <dependencies>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-spectral</artifactId>
    </dependency>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-site</artifactId>
    </dependency>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-testing</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <version>3.7.0</version>
        <executions>
          <execution>
            <id>the-hub-knows-no-accounts</id>
            <goals>
              <goal>enforce</goal>
            </goals>
            <configuration>
              <rules>
                <bannedDependencies>
                  <excludes>
                    <exclude>org.crosscut:crosscut-ledger</exclude>
                    <exclude>org.crosscut:crosscut-bank</exclude>
                  </excludes>
                  <message>The hub must not depend on code that knows accounts.</message>
                </bannedDependencies>
              </rules>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
