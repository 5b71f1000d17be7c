package hometree.transport;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.transport.address.Address;
import hometree.transport.address.RelayToken;
import hometree.transport.address.RelayUrl;
import hometree.transport.membership.Invitation;
import hometree.transport.relay.RelayMessage;
import hometree.transport.relay.Ticket;
import hometree.transport.route.PathProbe;
import hometree.transport.route.RouteMessage;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each codec returns what was encoded, and reports damaged input only by its stated exception. */
class RouteCodecPropertyTest {
  private static final int SAMPLE_COUNT = 500;

  private interface Decoder {
    Object decode(byte[] bytes) throws ProtocolException;
  }

  private final Random random = new Random(1);

  @Test
  void routeMessages() throws ProtocolException {
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      List<DeviceId> devices = createDevices();
      Map<DeviceId, Map<DeviceId, Boolean>> links = new HashMap<>();
      for (DeviceId device : devices) {
        links.put(device, new HashMap<>());
        devices.stream()
            .filter(_ -> random.nextBoolean())
            .forEach(other -> links.get(device).put(other, random.nextBoolean()));
      }
      for (RouteMessage message :
          List.of(
              new RouteMessage.DialBack(random.nextLong()),
              new RouteMessage.PunchRequest(random.nextLong()),
              new RouteMessage.PunchAddress(random.nextLong(), new Address("192.0.2.1", index + 1)),
              new RouteMessage.Advertisement(links),
              new RouteMessage.Probe(devices, random.nextBoolean(), random.nextLong()))) {
        checkCodec(message, message.encode(), RouteMessage::decode);
      }
      PathProbe probe =
          new PathProbe(
              devices,
              List.of(PathProbe.Kind.values()).get(index % PathProbe.Kind.values().length),
              random.nextBoolean(),
              random.nextBoolean(),
              random.nextLong(),
              index,
              index % 5);
      checkCodec(probe, probe.encode(), PathProbe::decode);
      StreamRequest request = new StreamRequest(StreamRequest.Service.TUNNEL, devices);
      checkCodec(request, request.encode(), StreamRequest::decode);
    }
  }

  @Test
  void relayMessagesAndTickets() throws ProtocolException {
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      for (RelayMessage message :
          List.of(
              new RelayMessage.Register(random.nextInt(1000), createToken()),
              new RelayMessage.Registered(random.nextLong(), createToken()),
              new RelayMessage.Refused("reason " + index),
              new RelayMessage.Presence(createDevice(), random.nextLong()),
              new RelayMessage.Call(createDevice(), createToken()),
              new RelayMessage.Ping(),
              new RelayMessage.Probe(createDevice(), random.nextBoolean(), random.nextLong()))) {
        checkCodec(message, message.encode(), RelayMessage::decode);
      }
      for (Ticket ticket :
          List.of(
              Ticket.Caller.sign(random.nextLong(), random.nextLong(), index, createToken()),
              new Ticket.Callee(createToken()))) {
        checkCodec(ticket, ticket.encode(), Ticket::decode);
      }
    }
  }

  @Test
  void relayUrlsAndInvitations() throws ProtocolException {
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      String host = List.of("relay.example", "192.0.2.1", "2001:db8::1").get(index % 3);
      RelayUrl url =
          new RelayUrl(
              new Address(host, 1 + random.nextInt(65_535)), createDevice(), createToken());
      String text = url.encode();
      checkCodec(
          url,
          text.getBytes(StandardCharsets.UTF_8),
          bytes -> RelayUrl.parse(new String(bytes, StandardCharsets.UTF_8)));
      int wrapIndex = random.nextInt(text.length());
      String pasted =
          "“%s\r\n %s”.".formatted(text.substring(0, wrapIndex), text.substring(wrapIndex));
      assertThat(RelayUrl.parse(pasted.toUpperCase(Locale.ROOT))).isEqualTo(url);

      List<Address> addresses = List.of(url.address());
      Invitation invitation =
          new Invitation(createDevice(), new UUID(index, 1), addresses, addresses, List.of(url));
      assertThat(Invitation.parse(invitation.encode())).isEqualTo(invitation);
    }
  }

  private void checkCodec(Object value, byte[] bytes, Decoder decoder) throws ProtocolException {
    assertThat(decoder.decode(bytes)).isEqualTo(value);
    for (int count = 0; count < 10; count++) {
      byte[] damaged =
          Arrays.copyOf(
              bytes, random.nextBoolean() ? bytes.length : random.nextInt(bytes.length + 2));
      if (damaged.length > 0) {
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      }
      try {
        decoder.decode(damaged);
      } catch (HometreeException | ProtocolException e) {
        assertThat(e).message().isNotBlank();
      }
    }
  }

  private List<DeviceId> createDevices() {
    return Stream.generate(this::createDevice).limit(random.nextInt(8)).toList();
  }

  private DeviceId createDevice() {
    return new DeviceId(random.nextLong(), random.nextLong());
  }

  private RelayToken createToken() {
    return new RelayToken(random.nextLong(), random.nextLong());
  }
}
