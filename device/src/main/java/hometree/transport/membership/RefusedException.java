package hometree.transport.membership;

import java.io.IOException;

/** The hello ended in a refusal. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;
  private final transient RetirementNotice retirements;

  public RefusedException(Refusal refusal) {
    this(refusal, RetirementNotice.EMPTY);
  }

  public RefusedException(Refusal refusal, RetirementNotice retirements) {
    this(refusal, retirements, refusal.getExplanation());
  }

  private RefusedException(Refusal refusal, RetirementNotice retirements, String explanation) {
    super("refused because " + explanation);
    this.refusal = refusal;
    this.retirements = retirements;
  }

  static RefusedException ofVersion(long peerVersion) {
    return new RefusedException(
        Refusal.UNSUPPORTED_VERSION,
        RetirementNotice.EMPTY,
        "it has peer protocol version %d and this device has version %d: upgrade hometree on %s device"
            .formatted(
                peerVersion,
                Hello.PROTOCOL_VERSION,
                peerVersion < Hello.PROTOCOL_VERSION ? "that" : "this"));
  }

  public Refusal getRefusal() {
    return refusal;
  }

  /** Returns the grounds of {@link Refusal#RETIRED}: {@link MembershipLog#collectRetirementsOf}. */
  public RetirementNotice getRetirements() {
    return retirements;
  }
}
