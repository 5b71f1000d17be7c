package hometree.harness;

/** A promise was broken. It is an error so that no handler in the product can swallow it. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final String invariant;

  public InvariantViolation(String invariant, String detail) {
    super(invariant + ": " + detail);
    this.invariant = invariant;
  }

  public String getInvariant() {
    return invariant;
  }
}
