package hometree.relay;

/** Why a relay closes a connection. A control connection is sent the explanation. */
enum Refusal {
  MALFORMED("the input is not the relay protocol"),
  TIMEOUT("the connection was silent for too long"),
  HANDSHAKE_LIMIT("too many connections have not yet authenticated"),
  VERSION("it speaks another relay protocol version: upgrade hometree on the relay and the device"),
  TOKEN("the token is unknown or revoked: ask the relay's operator for a new URL"),
  TICKET("the ticket is invalid or used, or its device is not registered"),
  DEVICE_LIMIT("the household or the relay has reached its limit of devices"),
  STREAM_LIMIT("the household or the relay has reached its limit of streams"),
  MESSAGE_LIMIT("the device has sent too many messages, or reads too few"),
  REPLACED("another connection has registered the same device");

  private final String explanation;

  Refusal(String explanation) {
    this.explanation = explanation;
  }

  String getExplanation() {
    return explanation;
  }
}
