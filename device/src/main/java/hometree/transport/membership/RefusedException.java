package hometree.transport.membership;

import java.io.IOException;

/** The hello ended in a refusal. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;

  public RefusedException(Refusal refusal) {
    this(refusal, refusal.getExplanation());
  }

  private RefusedException(Refusal refusal, String explanation) {
    super("refused because " + explanation);
    this.refusal = refusal;
  }

  static RefusedException ofVersion(long peerVersion) {
    return new RefusedException(
        Refusal.UNSUPPORTED_VERSION,
        "it has peer protocol version %d and this device has version %d: upgrade hometree on %s device"
            .formatted(
                peerVersion,
                Hello.PROTOCOL_VERSION,
                peerVersion < Hello.PROTOCOL_VERSION ? "that" : "this"));
  }

  public Refusal getRefusal() {
    return refusal;
  }
}
