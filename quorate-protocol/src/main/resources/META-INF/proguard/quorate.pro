# R8 and ProGuard read these rules from the jar. Protobuf finds a message's fields by name.
-keepclassmembers class org.quorate.** extends **.GeneratedMessageLite {
  <fields>;
}
# JNA's native library finds its classes by name. Android has no JNA.
-keep class com.sun.jna.** { *; }
-dontwarn com.sun.jna.**
