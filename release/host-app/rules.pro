# The app's own rules. Those that Quorate needs come from its jars.
-keep class HostApp {
  public static void main(java.lang.String[]);
}
# The JDBC driver, which is not minified, logs through SLF4J.
-keep class org.slf4j.** { *; }
# Annotations that the app's Guava does not ship.
-dontwarn javax.annotation.**
