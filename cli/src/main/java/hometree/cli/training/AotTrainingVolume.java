package hometree.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Writes the records of a volume that is on no disk, for the training of the AOT cache. */
final class AotTrainingVolume {
  private static final int FILES_PER_TRANSACTION = 3000;
  private static final int FILES_PER_DIRECTORY = 50;

  private final Random random = new Random(1);
  private final List<Id> files = new ArrayList<>();
  private final Id volume;

  AotTrainingVolume(Replica replica, String name) {
    Body body = BodyCodec.encodeVolume(new Volume(name, replica.getDeviceId(), false));
    volume = replica.write(transaction -> transaction.create(body));
  }

  /** Creates files in new directories, and edits a third as many. */
  Id writeFiles(Transaction transaction) {
    Id directory = volume;
    for (int index = 0; index < FILES_PER_TRANSACTION; index++) {
      if (index % FILES_PER_DIRECTORY == 0) {
        directory = transaction.create(createBody(RecordType.DIRECTORY, volume, Id.NONE));
      }
      files.add(transaction.create(createBody(RecordType.FILE, directory, Id.NONE)));
      if (index % 3 == 0) {
        editFile(transaction, directory);
      }
    }
    return directory;
  }

  Id editFile(Transaction transaction) {
    return editFile(transaction, volume);
  }

  private Id editFile(Transaction transaction, Id directory) {
    Id file = files.get(random.nextInt(files.size()));
    return switch (random.nextInt(3)) {
      case 0 ->
          transaction.put(RecordKey.ofEntity(file), createBody(RecordType.FILE, directory, file));
      case 1 -> transaction.put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
      default -> transaction.put(new RecordKey(file, Fields.TAG_PREFIX + "tag"), Body.ofText(""));
    };
  }

  private Body createBody(RecordType type, Id parent, Id contentVersion) {
    long modified = random.nextLong(1L << 41);
    byte[] name =
        ("IMG_" + random.nextInt(100_000) + (random.nextBoolean() ? ".jpg" : ".pdf"))
            .getBytes(UTF_8);
    long taken = contentVersion.isNone() ? Body.NO_DATE : modified / 1000;
    return new Body(
        type, false, parent, name, random.nextInt(1 << 24), modified, taken, contentVersion);
  }
}
