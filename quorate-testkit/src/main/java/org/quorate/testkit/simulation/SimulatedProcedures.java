package org.quorate.testkit.simulation;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.procedure.CelProcedureCompiler;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureLoader;
import org.quorate.protocol.procedure.ProcedureStep;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.HistoryRecorder;

/**
 * The real evaluator for simulated nodes. A caller sees no record and no write, so each execution
 * at a delegate enters the history as a further call of the caller's ID, without a result.
 */
final class SimulatedProcedures {
  private static final int MAX_SOURCE_COUNT = 256;

  private static final LoadingCache<ByteString, Optional<Procedure>> PROCEDURES =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_SOURCE_COUNT)
          .build(CacheLoader.from(SimulatedProcedures::tryCompile));

  private record Evaluation(Map<String, VersionedValue> records, ProcedureStep lastStep) {}

  private final Map<TransactionId, Integer> callCountsById = new HashMap<>();
  private final ListMultimap<TransactionId, Evaluation> evaluationsById =
      ArrayListMultimap.create();

  /** Makes the executions of {@code id} enter the history. */
  void addCall(TransactionId id) {
    callCountsById.merge(id, 1, Integer::sum);
  }

  /**
   * Adds to {@code call} the execution on which its refusal rests, if only one can be that, so that
   * the checker compares its records with real time.
   */
  void explainResult(CallRecorder call, TransactionResult result) {
    List<Evaluation> evaluations = evaluationsById.get(call.getId());
    if (result instanceof TransactionResult.Refused refused
        && (refused.requirement() != null || refused.reason() == RefusalReason.GUARD)
        && callCountsById.getOrDefault(call.getId(), 0) == 1
        && evaluations.size() == 1) {
      call.recordReads(evaluations.get(0).records());
      if (evaluations.get(0).lastStep() instanceof ProcedureStep.Commit commit) {
        call.recordRequest(commit.request());
      }
    }
  }

  /** Returns the loader of the node {@code nodeIndex}. It compiles in no simulated time. */
  ProcedureLoader createLoader(HistoryRecorder recorder, int nodeIndex) {
    return (source, onLoaded, onInvalid) ->
        PROCEDURES
            .getUnchecked(ByteString.copyFrom(source))
            .map(procedure -> new RecordedProcedure(procedure, recorder, nodeIndex))
            .ifPresentOrElse(onLoaded, onInvalid);
  }

  private static Optional<Procedure> tryCompile(ByteString source) {
    try {
      return Optional.of(new CelProcedureCompiler().compileProcedure(source.toByteArray()));
    } catch (IllegalArgumentException invalidSource) {
      return Optional.empty();
    }
  }

  private final class RecordedProcedure implements Procedure {
    private final Procedure procedure;
    private final HistoryRecorder recorder;
    private final int nodeIndex;

    RecordedProcedure(Procedure procedure, HistoryRecorder recorder, int nodeIndex) {
      this.procedure = procedure;
      this.recorder = recorder;
      this.nodeIndex = nodeIndex;
    }

    @Override
    public String getName() {
      return procedure.getName();
    }

    @Override
    public Execution startExecution(
        Map<String, String> arguments, Principal caller, TransactionId id, long nowMillis) {
      Execution execution = procedure.startExecution(arguments, caller, id, nowMillis);
      return callCountsById.containsKey(id) ? recordExecution(execution, id) : execution;
    }

    private Execution recordExecution(Execution execution, TransactionId id) {
      long startMicros = recorder.getMicros();
      Map<String, VersionedValue> readRecords = new LinkedHashMap<>();
      return new Execution() {
        @Override
        public ProcedureStep evaluateStep(Map<String, VersionedValue> records) {
          readRecords.putAll(records);
          ProcedureStep step = execution.evaluateStep(records);
          if (!(step instanceof ProcedureStep.Read)) {
            evaluationsById.put(id, new Evaluation(readRecords, step));
            CallRecorder call = recorder.startCall(nodeIndex, id, startMicros);
            call.recordReads(readRecords);
            if (step instanceof ProcedureStep.Commit commit) {
              call.recordRequest(commit.request());
            }
            call.finishWithoutResult();
          }
          return step;
        }

        @Override
        public String describeKey(String key) {
          return execution.describeKey(key);
        }
      };
    }
  }
}
