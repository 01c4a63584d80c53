# inherited-collector-flag

**Found by** an independent, model-run test of the command line.

**How it showed.** With `JAVA_TOOL_OPTIONS=-XX:+UseG1GC`, no command started.

**Cause.** The launcher selects a collector, and the JVM refuses two.

**Fix.** The launcher turns every collector off before it selects its own, because its heap options suit that one. The
build of a source tree no longer selects any. There is no cost.

**Test.** `ClusterEndToEndTest.startsDespiteCollectorOfEnvironment`.
