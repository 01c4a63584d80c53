# R8 and ProGuard read these rules from the jar. Protobuf finds a message's fields by name.
-keepclassmembers class org.quorate.** extends **.GeneratedMessageLite {
  <fields>;
}
