package hometree.content.peer;

import hometree.model.DeviceId;

/** One request of a search, on a stream of its own. The thread that runs it advances its stage. */
final class Attempt {
  enum Stage {
    SENT,
    /** The device has confirmed that it has the request. */
    RECEIVED,
    /** The device has opened the file, and the first chunk is awaited. */
    OPENED
  }

  private final IdleTimeout timeout;
  private final boolean isHedge;
  private volatile Stage stage = Stage.SENT;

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

  Stage getStage() {
    return stage;
  }

  void setStage(Stage stage) {
    this.stage = stage;
  }
}
