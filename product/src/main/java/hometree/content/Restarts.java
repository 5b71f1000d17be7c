package hometree.content;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.function.Function;

/** The loop that follows a file which changes before its first byte is delivered. */
final class Restarts {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private Restarts() {}

  /** Returns the result of {@code attempt}, whose every call gets the same deadline. */
  static <T> T runWithRestarts(Function<Deadline, T> attempt) {
    Deadline deadline = Deadline.after(Protocol.BUSY_TIMEOUT);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.apply(deadline);
      } catch (HometreeException e) {
        if (e.getCode() != ErrorCode.REVISION_CHANGED
            || attemptCount == MAX_ATTEMPT_COUNT
            || deadline.hasPassed()) {
          throw e;
        }
      }
    }
  }
}
