package hometree.content.peer;

import java.io.IOException;

/** The end of a stream that the other device has answered with {@link Protocol.FrameType#BUSY}. */
final class ServerBusyException extends IOException {
  private static final long serialVersionUID = 1;

  ServerBusyException() {
    super("the device is serving its limit of streams");
  }
}
