package org.quorate.client;

import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;

/**
 * A transaction that an earlier client left in the outbox.
 *
 * @param label the argument of {@link RecordClient#createTransactionId(String)}, or null if the ID
 *     had none or its file is damaged
 * @param outcome final, unless it is {@link Outcome#UNKNOWN}
 */
public record UnfinishedTransaction(TransactionId id, @Nullable String label, Outcome outcome) {}
