package hometree.upload;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;

/** The client that waits for an operation. Ask only once the request's body has been read. */
@FunctionalInterface
public interface Requester {
  /** For a change that is harmless or necessary without its client. */
  Requester ALWAYS = () -> true;

  /** Returns false if the connection is known to have ended. Thread-safe, and does not wait. */
  boolean isConnected();

  /** Returns whether the client was still waiting at some instant during this call. */
  default boolean confirmWaiting() {
    return isConnected();
  }

  /** Returns whether another member has forwarded the request. It may learn no unlisted name. */
  default boolean isForwarded() {
    return false;
  }

  static HometreeException createEndedFailure() {
    return new HometreeException(
        ErrorCode.OWNER_UNREACHABLE,
        "the request's connection ended before the host could start it; nothing was changed");
  }
}
