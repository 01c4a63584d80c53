package org.quorate.protocol.runtime;

import com.google.protobuf.ByteString;

/** The storage keys in [{@code start}, {@code end}), in unsigned lexicographic order. */
public record KeyRange(ByteString start, ByteString end) {}
