package hometree.content.peer;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.ByteWriter;
import hometree.content.ContentHousehold;
import hometree.content.ContentStream;
import hometree.content.ContentTestBase;
import hometree.content.Deadline;
import hometree.content.ReadDeadline;
import hometree.content.cache.ContentKey;
import hometree.content.peer.Protocol.FrameType;
import hometree.model.ErrorCode;
import hometree.model.Id;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentProtocolTest extends ContentTestBase {
  private static final byte[] BYTES = ContentHousehold.createBytes(1, 100_000);

  /** An unknown version, an unknown type, an excessive length and a negative length. */
  @ParameterizedTest
  @ValueSource(strings = {"020000000000", "037f00000000", "03007fffffff", "0300ffffffff"})
  void invalidFrameClosesOnlyItsStream(String frame) throws IOException {
    Id file = publishFile("a", BYTES);
    try (ContentStream stream = openStream()) {
      stream.getOutput().write(HexFormat.of().parseHex(frame));
      assertThat(stream.getInput().read()).isEqualTo(-1);
    }
    assertThat(laptop.readFile(file)).isEqualTo(BYTES);
  }

  @Test
  void unalignedOrOversizedReadIsAnsweredWithAnError() throws IOException {
    try (FrameChannel channel = new FrameChannel(openStream())) {
      for (long[] range : new long[][] {{1, 16384}, {0, 0}, {0, 1 << 30}, {-16384, 16384}}) {
        ByteWriter request = new ByteWriter().writeVarint(range[0]).writeVarint(range[1]);
        channel.writeFrame(FrameType.READ, request.toByteArray());
        channel.flush();
        FrameChannel.Header header;
        byte[] payload;
        do {
          header = channel.readHeader(Protocol.MAX_RESPONSE_BYTES);
          payload = channel.readPayload(header.length());
        } while (header.type() == FrameType.HEARTBEAT);
        assertThat(Protocol.decodeError(payload).getCode()).isEqualTo(ErrorCode.DAMAGED_DATA);
      }
    }
  }

  @Test
  void ownerThatLacksTheListedRevisionDoesNotServeAnOlderOne() {
    Id file = publishFile("a", BYTES);
    ContentKey future = new ContentKey(file, new Id(file.stream(), 1000), BYTES.length);
    try (ConnectionPool pool =
        new ConnectionPool(laptop, new ContentThrottle(laptop, System::nanoTime))) {
      assertFailure(
          () ->
              pool.send(
                  PeerRequest.ofOpenExact(future, Deadline.after(Protocol.BUSY_TIMEOUT)),
                  new Attempt(
                      pool.createRefusalTimeout(nas.replica.getDeviceId(), ReadDeadline.startNow()),
                      /* isHedge= */ false)),
          ErrorCode.OWNER_UNREACHABLE,
          "not yet caught up");
    }
  }

  private ContentStream openStream() throws IOException {
    ContentStream stream = laptop.openStream(nas.replica.getDeviceId(), Duration.ofSeconds(30));
    stream.setReadTimeout(Duration.ofSeconds(30));
    return stream;
  }
}
