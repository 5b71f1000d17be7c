package hometree.transport;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.TaskGroup;
import hometree.transport.channel.Connection;
import hometree.transport.channel.SocketRegistry;
import hometree.transport.membership.Hello;
import hometree.transport.membership.Invitation;
import hometree.transport.membership.Refusal;
import hometree.transport.membership.RefusedException;
import hometree.transport.tls.Tls;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One request and its response or error, on a connection whose purpose is to join. */
public final class JoinExchange {
  private JoinExchange() {}

  /**
   * Sends {@code request} to the inviter, once it has proved its identity, and returns its answer.
   *
   * @throws HometreeException with the inviter's refusal, or with {@code INVITER_UNREACHABLE}
   */
  public static byte[] sendRequest(Tls tls, Invitation invitation, byte[] request) {
    SocketRegistry sockets = new SocketRegistry();
    try (TaskGroup threads = TaskGroup.ofNetworkTasks("transport");
        Closeable _ = () -> sockets.setEnabled(false)) {
      Connection connection = new InviterDialer(tls, invitation, threads).connect(sockets);
      connection.setReadTimeout(Acceptor.HANDSHAKE_TIMEOUT);
      connection.sendFrame(Hello.ofJoin(Hello.Purpose.JOIN).encode());
      Hello.read(connection);
      connection.sendFrame(request);
      ByteReader response = new ByteReader(connection.readHandshakeFrame());
      if (!response.readBoolean()) {
        throw new HometreeException(parseErrorCode(response.readString()), response.readString());
      }
      return response.readBytes();
    } catch (RefusedException e) {
      // An interrupted join leaves its key, which every later attempt reuses.
      String remedy =
          e.getRefusal() == Refusal.RETIRED ? ": move its state directory away and join again" : "";
      throw new HometreeException(
          e.getRefusal() == Refusal.UNSUPPORTED_VERSION
              ? ErrorCode.UNSUPPORTED_VERSION
              : ErrorCode.FORBIDDEN,
          "the inviting device " + e.getMessage() + remedy,
          e);
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.INVITER_UNREACHABLE,
          ("cannot reach the inviting device at %s (%s): check that \"hometree serve\" runs there,"
                  + " that sync is not paused and that no firewall blocks the port")
              .formatted(
                  Stream.concat(invitation.addresses().stream(), invitation.relays().stream())
                      .map(Object::toString)
                      .collect(Collectors.joining(", ")),
                  e.getMessage()),
          e);
    }
  }

  static void serveRequest(Connection connection, TransportHandler handler) throws IOException {
    connection.sendFrame(Hello.ofJoin(Hello.Purpose.JOIN).encode());
    byte[] request = connection.readHandshakeFrame();
    ByteWriter response = new ByteWriter();
    try {
      byte[] answer = handler.answerJoin(connection.getPublicKey(), request);
      response.writeBoolean(true).writeBytes(answer);
    } catch (HometreeException e) {
      response.writeBoolean(false).writeString(e.getCode().name()).writeString(e.getMessage());
    }
    connection.sendFrame(response.toByteArray());
  }

  private static ErrorCode parseErrorCode(String name) {
    return Arrays.stream(ErrorCode.values())
        .filter(code -> code.name().equals(name))
        .findAny()
        .orElse(ErrorCode.INVALID_INVITATION);
  }
}
