<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>net.redwater.netdb</groupId>
    <artifactId>netdb-parent</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>

  <artifactId>netdb-testbed</artifactId>

  <properties>
    <!-- The concurrent tests of RemovalStormTest keep about 700 MiB live, which fills the old generation of a heap of 1 GiB. -->
    <argLine>-Xmx1536m -XX:+UseSerialGC</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>net.redwater.netdb</groupId>
      <artifactId>netdb-router</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
