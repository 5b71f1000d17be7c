package hometree.content;

import static hometree.content.ContentHousehold.createBytes;
import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentHousehold.Device;
import hometree.media.thumbnail.MediaProgram;
import hometree.media.thumbnail.ProgramRunner;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A failure of a device does not prove that a file has no thumbnail. */
class ThumbnailPinTest extends ContentTestBase {
  private static final byte[] VIDEO = createBytes(1, 1000);
  private static final byte[] THUMBNAIL = createBytes(2, 100);

  private record FixedOutputRunner(boolean canDecode) implements ProgramRunner {
    @Override
    public boolean isInstalled(MediaProgram program) {
      return true;
    }

    @Override
    public void runProgram(MediaProgram program, List<String> arguments, Path directory)
        throws IOException {
      if (!canDecode) {
        throw new IOException("unknown codec");
      }
      Files.write(directory.resolve(arguments.getLast()), THUMBNAIL);
    }
  }

  @Test
  void unwritableDiskOfTheOwnerLeavesThePinIncomplete() throws IOException {
    Id file = publishFile("a.mp4", VIDEO);
    installDecoder();
    Path conflictingFile = Files.createFile(nas.cacheDirectory.resolve("rendering"));
    laptop.pins.addPin("/Devices", true);
    waitUntil("the request fails", () -> laptop.pins.createReport().queuedFileCount() == 0);
    assertThat(laptop.pins.createReport().ready()).isFalse();

    Files.delete(conflictingFile);

    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    laptop.setConnected(false);
    assertThat(getThumbnail(laptop, file)).isEqualTo(THUMBNAIL);
  }

  @Test
  void missingDecoderLeavesThePinIncomplete() {
    Id file = publishFile("a.mp4", VIDEO);
    laptop.pins.addPin("/Devices", true);
    waitUntil("the request fails", () -> laptop.pins.createReport().queuedFileCount() == 0);

    assertThat(laptop.pins.createReport().ready()).isFalse();
    assertThat(laptop.pins.createReport().toString()).contains("install ffmpeg");
    assertFailure(() -> getThumbnail(laptop, file), ErrorCode.UNSUPPORTED_MEDIA, "install ffmpeg");
  }

  @Test
  void cachedThumbnailOfARenamedFileIsConfirmedByAConnectedOwner() {
    Id file = publishFile("a.mp4", VIDEO);
    installDecoder();
    getThumbnail(laptop, file);
    nas.volume.renameFile(file, "b.mp4");
    nas.volume.overwriteFile(file, VIDEO);
    household.replicateAll();

    nas.setConnected(false);
    assertThat(getThumbnailVersion(laptop, file)).isEqualTo(file);
    nas.setConnected(true);
    assertThat(getThumbnailVersion(laptop, file)).isNotEqualTo(file);
  }

  @Test
  void repeatedPinFetchesWhatTheOwnerCanDecodeNow() {
    Id file = publishFile("a.mp4", VIDEO);
    nas.programs = new FixedOutputRunner(false);
    nas.restart();
    laptop.pins.addPin("/Devices", true);
    waitUntil("the pin is ready", () -> laptop.pins.createReport().ready());
    installDecoder();

    waitUntil(
        "the thumbnail has arrived",
        () -> {
          laptop.pins.addPin("/Devices", true);
          return laptop.pins.createReport().totalBytes()
              == ThumbnailSource.markStable(THUMBNAIL).length;
        });
    laptop.setConnected(false);
    assertThat(getThumbnail(laptop, file)).isEqualTo(THUMBNAIL);
  }

  @Test
  void ownerRendersACachedFileThatTheReaderCannotDecode() {
    Id file = publishFile("a.mp4", VIDEO);
    installDecoder();
    laptop.readFile(file);

    assertThat(getThumbnail(laptop, file)).isEqualTo(THUMBNAIL);
  }

  @Test
  void ownerThatRefusesAFileRefusesItsCachedThumbnail() {
    Id file = publishFile("a.mp4", VIDEO);
    installDecoder();
    assertThat(getThumbnail(nas, file)).isEqualTo(THUMBNAIL);

    nas.volume.beforeOpen =
        () -> {
          throw new HometreeException(ErrorCode.NOT_FOUND, "it is ignored");
        };

    assertFailure(() -> getThumbnail(laptop, file), ErrorCode.NOT_FOUND, "it is ignored");
  }

  private void installDecoder() {
    nas.programs = new FixedOutputRunner(true);
    nas.restart();
  }

  private static Id getThumbnailVersion(Device device, Id file) {
    return device.content.getThumbnail(file, "/a.mp4", ThumbnailSize.THUMBNAIL).contentVersion();
  }

  private static byte[] getThumbnail(Device device, Id file) {
    return device.content.getThumbnail(file, "/a.mp4", ThumbnailSize.THUMBNAIL).bytes();
  }
}
