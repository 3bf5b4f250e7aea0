<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>tipfleet</groupId>
    <artifactId>tipfleet-parent</artifactId>
    <version>0.9.0</version>
  </parent>

  <artifactId>tipfleet-lab</artifactId>
  <description>Local fleets, the made-up ledger, load, faults and checks. No node needs any of it.</description>

  <properties>
    <main.class>tipfleet.lab.cli.LabMain</main.class>
  </properties>

  <dependencies>
    <dependency><groupId>tipfleet</groupId><artifactId>tipfleet</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
  </dependencies>

  <build>
    <finalName>tipfleet-lab</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive><manifestEntries><Class-Path>tipfleet.jar</Class-Path></manifestEntries></archive>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>fixtures</id>
      <activation><property><name>!maven.test.skip</name></property></activation>
      <dependencies>
        <dependency><groupId>tipfleet</groupId><artifactId>tipfleet</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
        <!-- For bench/postgres. Only the JDBC driver has COPY, and only Vert.x pipelines queries. -->
        <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId><version>42.7.15</version><scope>test</scope></dependency>
        <dependency><groupId>io.vertx</groupId><artifactId>vertx-pg-client</artifactId><version>5.2.3</version><scope>test</scope></dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
