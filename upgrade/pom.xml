<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.crosscut</groupId>
    <artifactId>crosscut</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>crosscut-upgrade</artifactId>
  <description>Converts a bank's ledger from the formats of releases 0.1 to 0.4, once.</description>

  <dependencies>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-ledger</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-testing</artifactId>
    </dependency>
  </dependencies>
</project>
