package org.quorate.node;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.restore.RecordArchive;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.procedure.ProcedureLoader;
import org.quorate.protocol.runtime.BootstrapPeers;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Revocation;

/**
 * What a node's state machine needs besides its environment and store.
 *
 * @param self this node's key and advertised address
 * @param machineId 0 unless the node is a sibling; see {@link SiblingSlot}
 * @param zone the name of the zone, unless the credential has one; empty for none
 * @param storeAuthentic false if the store was copied or restored (R7)
 * @param revocationVerifier checks the signature of a revocation
 * @param procedureLoader null if the node has no evaluator, and so runs no procedure
 */
public record NodeSettings(
    Peer self,
    long machineId,
    String zone,
    IdScope idScope,
    Genesis genesis,
    BootstrapPeers bootstrapPeers,
    boolean storeAuthentic,
    Predicate<Revocation> revocationVerifier,
    RecordArchive archive,
    @Nullable ProcedureLoader procedureLoader) {}
