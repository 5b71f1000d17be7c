package hometree.content.peer;

import hometree.model.DeviceId;

/** One request of a search, on a stream of its own. The thread that runs it advances its stage. */
final class Attempt {
  enum Stage {
    /** It waits for a stream behind other requests, so a second attempt would be no faster. */
    QUEUED,
    SENT,
    /** The device has confirmed that it has the request. */
    RECEIVED,
    /** The device has opened the file, and the first chunk is awaited. */
    OPENED
  }

  private final IdleTimeout timeout;
  private final boolean isHedge;
  private volatile Stage stage = Stage.SENT;
  private volatile boolean isCancelled;

  Attempt(IdleTimeout timeout, boolean isHedge) {
    this.timeout = timeout;
    this.isHedge = isHedge;
  }

  DeviceId getDevice() {
    return timeout.device();
  }

  IdleTimeout getTimeout() {
    return timeout;
  }

  /** Returns whether an earlier attempt to the same device is pending. */
  boolean isHedge() {
    return isHedge;
  }

  /** Returns whether its search has ended. */
  boolean isCancelled() {
    return isCancelled;
  }

  void cancel() {
    isCancelled = true;
  }

  boolean hasReceipt() {
    return stage.compareTo(Stage.RECEIVED) >= 0;
  }

  Stage getStage() {
    return stage;
  }

  void setStage(Stage stage) {
    this.stage = stage;
  }
}
