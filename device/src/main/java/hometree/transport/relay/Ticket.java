package hometree.transport.relay;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.transport.address.RelayToken;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The first bytes of a data connection. They travel in the clear, so each ticket works once and
 * names no device.
 */
public sealed interface Ticket {
  /** No TLS record starts with one of these types. */
  int CALLER_TYPE = 0xa1;

  int CALLEE_TYPE = 0xa2;

  /** The callee of a ticket that the relay answers with the address that it sees. */
  long OBSERVER_HANDLE = 0;

  /** The caller signs its own ticket, which saves a round trip on the control connection. */
  record Caller(long callerHandle, long calleeHandle, long sequence, RelayToken signature)
      implements Ticket {
    public static Caller sign(
        long callerHandle, long calleeHandle, long sequence, RelayToken secret) {
      try {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(secret.toBytes(), "HmacSHA256"));
        byte[] digest =
            mac.doFinal(new ByteWriter().writeLong(calleeHandle).writeLong(sequence).toByteArray());
        return new Caller(
            callerHandle, calleeHandle, sequence, RelayToken.read(new ByteReader(digest)));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }

    public boolean isSignedWith(RelayToken secret) {
      return MessageDigest.isEqual(
          encode(), sign(callerHandle, calleeHandle, sequence, secret).encode());
    }

    @Override
    public byte[] encode() {
      ByteWriter writer = new ByteWriter().writeByte(CALLER_TYPE);
      writer.writeLong(callerHandle).writeLong(calleeHandle).writeLong(sequence);
      return signature.write(writer).toByteArray();
    }
  }

  /** The answer to a {@link RelayMessage.Call}. */
  record Callee(RelayToken secret) implements Ticket {
    @Override
    public byte[] encode() {
      return secret.write(new ByteWriter().writeByte(CALLEE_TYPE)).toByteArray();
    }
  }

  byte[] encode();

  /** Returns the answer to a ticket for {@link #OBSERVER_HANDLE}: the port, then the IP address. */
  static byte[] encodeObservation(InetSocketAddress address) {
    byte[] host = address.getAddress().getAddress();
    return ByteBuffer.allocate(Character.BYTES + host.length)
        .putChar((char) address.getPort())
        .put(host)
        .array();
  }

  static InetSocketAddress decodeObservation(byte[] bytes) throws IOException {
    if (bytes.length != Character.BYTES + 4 && bytes.length != Character.BYTES + 16) {
      throw new ProtocolException("the relay has sent an address of " + bytes.length + " bytes");
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(Arrays.copyOfRange(bytes, Character.BYTES, bytes.length)),
        ByteBuffer.wrap(bytes).getChar());
  }

  /** Returns the length of a ticket that starts with {@code type}, or 0 if none does. */
  static int getLength(int type) {
    return switch (type) {
      case CALLER_TYPE -> 1 + 5 * Long.BYTES;
      case CALLEE_TYPE -> 1 + 2 * Long.BYTES;
      default -> 0;
    };
  }

  /**
   * Decodes the result of {@link #encode}.
   *
   * @throws MalformedDataException if {@code bytes} is invalid
   */
  static Ticket decode(byte[] bytes) {
    if (bytes.length == 0 || bytes.length != getLength(Byte.toUnsignedInt(bytes[0]))) {
      throw new MalformedDataException("invalid ticket of " + bytes.length + " bytes");
    }
    ByteReader in = new ByteReader(bytes, 1, bytes.length);
    return Byte.toUnsignedInt(bytes[0]) == CALLER_TYPE
        ? new Caller(in.readLong(), in.readLong(), in.readLong(), RelayToken.read(in))
        : new Callee(RelayToken.read(in));
  }
}
