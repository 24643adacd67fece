<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>net.redwater.netdb</groupId>
    <artifactId>netdb-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>netdb-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>net.redwater.netdb</groupId>
      <artifactId>netdb-testbed</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
