<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.crosscut</groupId>
    <artifactId>crosscut</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>crosscut-lab</artifactId>
  <description>Test data, the centralized run, verification, benchmarks and the fault test.</description>

  <dependencies>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-bank</artifactId>
    </dependency>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-hub</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <!-- So that the nodes that tests start write their logs. -->
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-testing</artifactId>
    </dependency>
  </dependencies>
</project>
