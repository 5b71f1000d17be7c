package hometree.harness.bench.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.harness.workload.DevicePlan;
import hometree.harness.workload.DirectoryRecords;
import hometree.harness.workload.FileKind;
import hometree.harness.workload.GeneratedFile;
import hometree.harness.workload.VolumeModel;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Fills a replica with a generated household and one huge directory, and changes its files. */
final class ReplicaPopulator {
  static final String HUGE_DIRECTORY = "/Devices/camera";
  static final int BATCH_SIZE = 4096;

  private static final int DEVICE_COUNT = 14;
  private static final int COLD_DIRECTORY_STRIDE = 10;
  private static final long YEAR_2015_SECONDS = 1_420_070_400L;
  private static final long TEN_YEARS_SECONDS = 315_360_000L;

  /** A sample of the paths of ordinary directories. */
  final List<String> coldDirectories = new ArrayList<>();

  private final Replica replica;
  private final SplittableRandom random = new SplittableRandom(1);

  ReplicaPopulator(Replica replica) {
    this.replica = replica;
  }

  /** Writes {@code fileCount} files: a third in {@link #HUGE_DIRECTORY}, with camera names. */
  void createHousehold(int fileCount) {
    for (DevicePlan plan : DevicePlan.planHousehold(DEVICE_COUNT, fileCount - fileCount / 3, 1)) {
      addVolume(plan.name(), VolumeModel.build(plan.volume()));
    }
    Id camera = createDrive("camera");
    createFiles(fileCount / 3, _ -> createPhoto(camera));
  }

  /** Writes one batch of changes to random files: half edits, then creations and deletions. */
  void changeFiles() {
    changeFiles(BATCH_SIZE);
  }

  void changeFiles(int changeCount) {
    replica.write(transaction -> {
      ReplicaSnapshot snapshot = transaction.getSnapshot();
      for (int count = 0; count < changeCount; ) {
        int row = random.nextInt(snapshot.getRowCount());
        if (snapshot.isLive(row) && snapshot.getTable().getType(row) == RecordType.FILE) {
          Revision old = snapshot.getTable().readWinner(row);
          RecordKey key = old.key();
          switch (count++ % 4) {
            case 0 -> transaction.create(createPhoto(old.body().parent()));
            case 1 -> transaction.put(key, Body.ofTombstone(RecordType.FILE));
            default -> transaction.put(key, editFile(old.body()));
          }
        }
      }
      return true;
    });
  }

  private void addVolume(String name, VolumeModel model) {
    Id drive = createDrive(name);
    List<Id> directories =
        replica.write(transaction -> DirectoryRecords.createDirectories(transaction, drive, model));
    for (int index = 0; index < model.getDirectoryCount(); index += COLD_DIRECTORY_STRIDE) {
      coldDirectories.add("/Devices/" + name + model.getDirectoryPath(index));
    }
    createFiles(
        model.getFileCount(),
        index -> {
          GeneratedFile file = model.getFile(index);
          long taken = file.kind() == FileKind.PHOTO ? file.takenSeconds() : Body.NO_DATE;
          return createFile(
              directories.get(file.directory()),
              file.name(),
              file.size(),
              file.modifiedMillis(),
              taken);
        });
  }

  private Id createDrive(String name) {
    Body body = BodyCodec.encodeVolume(new Volume(name, replica.getDeviceId(), true));
    return replica.write(transaction -> transaction.create(body));
  }

  private void createFiles(int count, IntFunction<Body> createBody) {
    for (int from = 0; from < count; from += BATCH_SIZE) {
      List<Body> bodies =
          IntStream.range(from, Math.min(count, from + BATCH_SIZE)).mapToObj(createBody).toList();
      replica.write(transaction -> bodies.stream().map(transaction::create).toList());
    }
  }

  /** All names share their first 8 bytes, the worst case for the sort prefix. */
  private Body createPhoto(Id parent) {
    long taken = YEAR_2015_SECONDS + random.nextLong(TEN_YEARS_SECONDS);
    return createFile(
        parent,
        "IMG_2019" + random.nextInt(10_000_000) + ".JPG",
        random.nextInt(1 << 23),
        taken * 1000,
        taken);
  }

  private Body editFile(Body old) {
    return new Body(
        RecordType.FILE,
        false,
        old.parent(),
        old.data(),
        old.size() + 1,
        System.currentTimeMillis(),
        old.takenSeconds(),
        Id.NONE);
  }

  private static Body createFile(
      Id parent, String name, long size, long modifiedMillis, long takenSeconds) {
    return new Body(
        RecordType.FILE,
        false,
        parent,
        name.getBytes(UTF_8),
        size,
        modifiedMillis,
        takenSeconds,
        Id.NONE);
  }
}
