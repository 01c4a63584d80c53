package org.quorate.testkit.simulation.runtime;

/** A failed check of a simulation. */
public final class SimulationFailure extends AssertionError {
  private static final long serialVersionUID = 1;

  private final String kind;

  /** Creates a failure whose {@code kind} is the same for every failure of one check. */
  public SimulationFailure(String kind, String detail) {
    super(kind + ": " + detail);
    this.kind = kind;
  }

  /** Returns the name of the failed check. */
  public String getKind() {
    return kind;
  }
}
