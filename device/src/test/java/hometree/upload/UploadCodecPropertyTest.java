package hometree.upload;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

@SuppressWarnings("EnumOrdinal") // Any constant will do.
class UploadCodecPropertyTest {
  private final Random random = new Random(33);

  @Test
  void messagesRoundTripAndDamagedOnesFailOnlyWithAKnownError() {
    for (int round = 0; round < 3000; round++) {
      Uploader uploader =
          new Uploader(generateId(), generatePath(), random.nextLong(Long.MAX_VALUE));
      UploadCodec.Request request = new UploadCodec.Request(uploader, generateOperation(round));
      assertThat(UploadCodec.decodeRequest(UploadCodec.encodeRequest(request))).isEqualTo(request);
      decodeDamaged(UploadCodec.encodeRequest(request), UploadCodec::decodeRequest);

      FileOffer file = generateFile();
      Outcome.Status status = Outcome.Status.values()[round % Outcome.Status.values().length];
      Reply reply =
          new Reply(
              List.of(new Outcome(status, file.path(), generateId(), round, file.sha256())),
              List.of(generateId()),
              List.of(
                  new Version(
                      "v" + round, generatePath(), round, random.nextLong(), random.nextLong())));
      assertThat(UploadCodec.decodeReply(UploadCodec.encodeReply(reply))).isEqualTo(reply);
      decodeDamaged(UploadCodec.encodeReply(reply), UploadCodec::decodeReply);
    }
  }

  private void decodeDamaged(byte[] payload, Consumer<byte[]> decoder) {
    payload[random.nextInt(payload.length)] = (byte) random.nextInt();
    try {
      decoder.accept(Arrays.copyOf(payload, payload.length - random.nextInt(2)));
    } catch (HometreeException refusal) {
      assertThat(refusal.getMessage()).isNotEmpty();
    }
  }

  private Operation generateOperation(int round) {
    return switch (round % 8) {
      case 0 ->
          new Operation.Offer(
              generatePath(), List.of(generateFile(), generateFile()), random.nextBoolean());
      case 1 ->
          new Operation.Write(
              generateFile(),
              Operation.OnConflict.values()[random.nextInt(3)],
              random.nextInt(-1, 9),
              generateId());
      case 2 -> new Operation.CreateDirectory(generatePath(), random.nextBoolean());
      case 3 ->
          new Operation.Move(generatePath(), generatePath(), random.nextBoolean(), generateId());
      case 4 ->
          new Operation.Copy(
              generatePath(),
              generatePath(),
              random.nextBoolean(),
              random.nextBoolean(),
              generateId());
      case 5 -> new Operation.Delete(generatePath(), Operation.ANY_VERSION);
      case 6 -> new Operation.ListVersions(generatePath(), round, random.nextInt(1000));
      default -> new Operation.RestoreVersion(generatePath(), "é" + round);
    };
  }

  private FileOffer generateFile() {
    String sha256 = random.nextBoolean() ? null : HexFormat.of().formatHex(generateBytes(32));
    return new FileOffer(
        generatePath(), random.nextLong(-1, FileOffer.MAX_SIZE), random.nextLong(), sha256);
  }

  private VolumePath generatePath() {
    VolumePath path = VolumePath.ROOT;
    for (int count = random.nextInt(4); count > 0; count--) {
      FileName name = new FileName(generateBytes(random.nextInt(9)));
      path = name.isValid() ? path.resolve(name) : path;
    }
    return path;
  }

  private Id generateId() {
    return new Id(random.nextLong(1, Long.MAX_VALUE), random.nextInt(1, Integer.MAX_VALUE));
  }

  private byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
