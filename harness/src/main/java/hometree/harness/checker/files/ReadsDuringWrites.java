package hometree.harness.checker.files;

import hometree.harness.Concurrency;
import hometree.harness.Counters;
import hometree.harness.Directories;
import hometree.harness.InvariantViolation;
import hometree.harness.client.ApiException;
import hometree.harness.client.ApiResponse;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.LocalHousehold;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * P2 during long in-place writes. Linux sets a file's times when a write starts, so a peer that
 * reads meanwhile could get, and cache, old bytes under the new entity tag.
 */
final class ReadsDuringWrites {
  private static final int FILE_BYTES = 256 << 20;
  private static final int WRITE_COUNT = 6;
  private static final String FILE_NAME = "disk.img";

  private final LocalHousehold household;
  private final Path volume;
  private final Counters counters;
  private final Map<String, Byte> lastBytesByEntityTag = new HashMap<>();

  /** Uses the new directory {@code volume}. */
  ReadsDuringWrites(LocalHousehold household, Path volume, Counters counters) {
    this.household = household;
    this.volume = volume;
    this.counters = counters;
  }

  void checkReads() throws IOException {
    DeviceProcess owner = household.getDevices().getFirst();
    DeviceProcess peer = household.getDevices().get(1);
    String path = "/Devices/%s/%s/%s".formatted(owner.getName(), volume.getFileName(), FILE_NAME);
    Path file = Files.createFile(Directories.createRecursively(volume).resolve(FILE_NAME));
    try (Arena arena = Arena.ofShared()) {
      MemorySegment bytes = arena.allocate(FILE_BYTES);
      overwriteFile(file, bytes);
      owner.getClient().addVolume(volume, volume.getFileName().toString());
      household.waitUntilConverged();
      for (byte version = 1; version <= WRITE_COUNT; version++) {
        bytes.fill(version);
        CompletableFuture<Void> write =
            CompletableFuture.runAsync(() -> overwriteFile(file, bytes));
        while (!write.isDone()) {
          counters.increment("reads during a write");
          readLastByte(peer, path);
        }
        Concurrency.getResult(write);
        for (DeviceProcess device : List.of(owner, peer)) {
          Byte expected = version;
          Concurrency.waitUntil(
              device + " to return version " + version,
              LocalHousehold.CONVERGENCE_TIMEOUT,
              () -> expected.equals(readLastByte(device, path)));
        }
      }
    } finally {
      Files.delete(file);
    }
  }

  /** Returns null if the read is refused or breaks off. */
  private @Nullable Byte readLastByte(DeviceProcess device, String path) {
    ApiResponse response;
    try {
      response =
          device.getClient().withHeader("Range", "bytes=-1").requestContent(path).requireSuccess();
    } catch (ApiException | UncheckedIOException e) {
      return null;
    }
    byte lastByte = (byte) response.getText().charAt(0);
    String entityTag = Objects.requireNonNull(response.findHeader("ETag"));
    Byte earlier = lastBytesByEntityTag.put(entityTag, lastByte);
    if (earlier != null && earlier != lastByte) {
      throw new InvariantViolation(
          "ReadsMatchContentVersions",
          "%s returns version %d under %s, which also named version %d"
              .formatted(device, lastByte, entityTag, earlier));
    }
    return lastByte;
  }

  private static void overwriteFile(Path file, MemorySegment bytes) {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = bytes.asByteBuffer();
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
