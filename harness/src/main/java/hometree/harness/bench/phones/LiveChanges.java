package hometree.harness.bench.phones;

import hometree.harness.Concurrency;
import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.client.Edit;
import hometree.harness.process.DeviceProcess;
import hometree.harness.workload.FileKind;
import hometree.harness.workload.GeneratedFile;
import hometree.harness.workload.SparseFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;

/** A change every second or two: in turn a photo on the laptop, one on the NAS, and a note. */
final class LiveChanges implements AutoCloseable {
  /** No other file has it. */
  static final String EXTENSION = "jpeg";

  private static final int MIN_PHOTO_BYTES = 2_000_000;

  private final HomeHousehold household;
  private final SplittableRandom random;
  private final FutureTask<Boolean> task = new FutureTask<>(this::applyChanges);
  private volatile boolean isClosed;

  /** Starts the changes. No two instances may have the same {@code seed}. */
  LiveChanges(HomeHousehold household, long seed) {
    this.household = household;
    random = new SplittableRandom(seed);
    Thread.ofPlatform().daemon().start(task);
  }

  /** Throws if a change has failed. */
  @Override
  public void close() {
    isClosed = true;
    Concurrency.getResult(task);
  }

  private boolean applyChanges() throws IOException {
    String busyId = BacklogEdits.getMarkerFileId(household.stableFileIds, PhoneHousehold.BUSY_FILE);
    for (int index = 0; !isClosed; index++) {
      switch (index % 3) {
        case 0 -> savePhoto(household.laptop);
        case 1 -> savePhoto(household.nas);
        default ->
            household
                .laptop
                .getClient()
                .applyEdit(Edit.setField(busyId, "note", "note " + random.nextLong()));
      }
      Concurrency.sleep(Duration.ofMillis(random.nextInt(1000, 2000)));
    }
    return true;
  }

  private void savePhoto(DeviceProcess device) throws IOException {
    long key = random.nextLong();
    long millis = System.currentTimeMillis();
    String name = "Föto " + Long.toHexString(key) + "." + EXTENSION;
    long size = random.nextInt(MIN_PHOTO_BYTES, 2 * MIN_PHOTO_BYTES);
    SparseFiles.writeContent(
        household.getInbox(device).resolve(name),
        new GeneratedFile(0, 0, name, FileKind.PHOTO, size, millis, millis / 1000 - 3600, key));
  }
}
