<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>hometree</groupId><artifactId>hometree-parent</artifactId><version>0.5.0</version></parent>
  <artifactId>hometree-harness</artifactId>

  <dependencies>
    <dependency><groupId>hometree</groupId><artifactId>hometree</artifactId><version>0.5.0</version></dependency>
    <dependency><groupId>hometree</groupId><artifactId>hometree-core</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
    <dependency><groupId>com.drewnoakes</groupId><artifactId>metadata-extractor</artifactId><version>2.22.0</version><scope>test</scope></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-chrome-driver</artifactId><version>4.53.0</version></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-firefox-driver</artifactId><version>4.53.0</version></dependency>
  </dependencies>

  <profiles>
    <!-- Used by scripts/test. Maven would test the modules in series, so this one runs the tests of all in one pool of JVMs. -->
    <profile>
      <id>suite</id>
      <dependencies>
        <dependency><groupId>hometree</groupId><artifactId>hometree-device</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
        <dependency><groupId>hometree</groupId><artifactId>hometree-platform</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
        <dependency><groupId>hometree</groupId><artifactId>hometree-server</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
        <dependency><groupId>hometree</groupId><artifactId>hometree</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
        <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit-junit6</artifactId><scope>test</scope></dependency>
        <dependency><groupId>com.fasterxml.jackson.dataformat</groupId><artifactId>jackson-dataformat-yaml</artifactId><scope>test</scope></dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <skipTests>false</skipTests>
              <dependenciesToScan><dependency>hometree:*:test-jar</dependency></dependenciesToScan>
              <includes><include>**/*Test.java</include><include>**/*IT.java</include></includes>
              <redirectTestOutputToFile>true</redirectTestOutputToFile>
              <useManifestOnlyJar>false</useManifestOnlyJar>
              <environmentVariables><XDG_STATE_HOME>${project.build.directory}/state</XDG_STATE_HOME></environmentVariables>
              <systemPropertyVariables><hometree.launcher>${project.basedir}/../hometree</hometree.launcher></systemPropertyVariables>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
