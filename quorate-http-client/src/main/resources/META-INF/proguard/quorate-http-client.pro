# OkHttp's jar for the JVM has no rules for its optional TLS providers and annotations.
-dontwarn okhttp3.internal.platform.**
-dontwarn org.codehaus.mojo.animal_sniffer.*
