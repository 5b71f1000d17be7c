package hometree.transport.membership;

/** Why a device refuses a connection. Ordinals are part of the protocol. */
public enum Refusal {
  UNSUPPORTED_VERSION("it speaks another protocol version: upgrade hometree on both devices"),
  OTHER_HOUSEHOLD("it belongs to another household"),
  NOT_A_MEMBER("it has not heard of this device yet: let it sync with the inviting device"),
  RETIRED("this device is retired"),
  SAME_DEVICE("it runs a copy of this device's state directory: stop one copy"),
  INVITER_RETIRED(
      "it has not heard of this device, which was invited through a retired one: let it sync with a"
          + " device that knows this one, or join again");

  private final String explanation;

  Refusal(String explanation) {
    this.explanation = explanation;
  }

  /** Returns the cause and the remedy, worded for the refused device's user. */
  String getExplanation() {
    return explanation;
  }
}
