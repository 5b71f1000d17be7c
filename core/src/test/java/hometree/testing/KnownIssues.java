package hometree.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks the assertions that the bugs in docs/known-issues.md break. */
public final class KnownIssues {
  private KnownIssues() {}

  /** Passes only if {@code assertion} fails with a message that contains {@code messagePart}. */
  public static void expectFailure(String messagePart, ThrowingCallable assertion) {
    assertThatThrownBy(assertion, "a known issue; once it is fixed, remove its row")
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(messagePart);
  }
}
