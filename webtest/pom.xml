<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.crosscut</groupId>
    <artifactId>crosscut</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>crosscut-webtest</artifactId>
  <description>Tests of the HTTP interface and the console on real nodes. They stand apart so that
    building the product does not download the browser's driver.</description>

  <dependencies>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-lab</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>3.0.9</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.microsoft.playwright</groupId>
      <artifactId>playwright</artifactId>
      <version>1.64.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.google.javascript</groupId>
      <artifactId>closure-compiler</artifactId>
      <version>v20261118</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.crosscut</groupId>
      <artifactId>crosscut-testing</artifactId>
    </dependency>
  </dependencies>
</project>
