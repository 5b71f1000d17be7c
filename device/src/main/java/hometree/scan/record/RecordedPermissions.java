package hometree.scan.record;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileStatus;
import java.util.stream.Stream;

/**
 * The permissions that a file has received without a new content version. Whoever stored them with
 * a copy of that version must prefer these.
 */
public final class RecordedPermissions {
  private RecordedPermissions() {}

  /** Returns the last recorded permissions of {@code contentVersion}, or else {@code stored}. */
  public static int findPermissions(
      ReplicaSnapshot snapshot, Id file, Id contentVersion, int stored) {
    RecordState state = snapshot.findState(createKey(file));
    return Stream.ofNullable(state)
        .flatMap(record -> Stream.concat(record.leaves().stream(), record.history().stream()))
        .map(Revision::body)
        .filter(body -> body.contentVersion().equals(contentVersion))
        .map(body -> new ByteReader(body.data()).readCount(FileStatus.ALL_PERMISSIONS))
        .findFirst()
        .orElse(stored);
  }

  public static RecordKey createKey(Id file) {
    return new RecordKey(file, Fields.PERMISSIONS);
  }

  public static Body encodeBody(Id contentVersion, int permissions) {
    byte[] data = new ByteWriter().writeVarint(permissions).toByteArray();
    return new Body(RecordType.PROPERTY, false, Id.NONE, data, 0, 0, Body.NO_DATE, contentVersion);
  }
}
