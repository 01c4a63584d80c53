package org.quorate.node;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureCompiler;
import org.quorate.protocol.procedure.ProcedureLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compiles procedures on one thread of the process, because the first takes about a second. */
final class BackgroundCompiler implements ProcedureLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundCompiler.class);
  private static final long IDLE_SECONDS = 10;

  private static final Supplier<@Nullable ProcedureCompiler> COMPILER =
      Suppliers.memoize(
              () ->
                  Iterables.getFirst(
                      ServiceLoader.load(
                          ProcedureCompiler.class, BackgroundCompiler.class.getClassLoader()),
                      null))
          ::get;

  /** Each node's cache bounds its share of the queue. */
  private static final Executor WORKER =
      new ThreadPoolExecutor(
          /* corePoolSize= */ 0,
          /* maximumPoolSize= */ 1,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new ThreadFactoryBuilder().setNameFormat("quorate-procedures").setDaemon(true).build());

  private final ProcedureCompiler compiler;
  private final Executor loop;

  private BackgroundCompiler(ProcedureCompiler compiler, Executor loop) {
    this.compiler = compiler;
    this.loop = loop;
  }

  /** Returns the loader of the node on {@code loop}, or null without quorate-procedure. */
  static @Nullable ProcedureLoader findLoader(Executor loop) {
    ProcedureCompiler compiler = COMPILER.get();
    return compiler == null ? null : new BackgroundCompiler(compiler, loop);
  }

  @Override
  public void loadProcedure(byte[] source, Consumer<Procedure> onLoaded, Runnable onInvalid) {
    // The future absorbs the rejection by a loop that has closed meanwhile.
    var unused =
        CompletableFuture.supplyAsync(() -> compiler.compileProcedure(source), WORKER)
            .whenComplete(
                (procedure, failure) -> {
                  if (failure != null) {
                    LOGGER.warn("Cannot compile a published procedure: {}", failure.getMessage());
                  }
                  loop.execute(failure == null ? () -> onLoaded.accept(procedure) : onInvalid);
                });
  }
}
