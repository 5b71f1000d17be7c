package hometree.scan.volume;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.replica.Transaction;
import hometree.scan.status.IgnoreOptions;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The limit that {@code volume edit} sets for the {@link IgnoreOptions} of every host of a volume.
 * Any host lowers it, and only the one that has the disk raises it.
 */
public final class SharedClasses {
  private SharedClasses() {}

  /**
   * Applies {@code update}, which sets some classes and keeps the others, to the limit.
   *
   * @throws HometreeException if it raises the limit, and {@code hasDisk} is false
   */
  public static void updateLimit(
      Transaction transaction, Id volume, UnaryOperator<IgnoreOptions> update, boolean hasDisk) {
    IgnoreOptions current = decodeLeaves(transaction.findState(createKey(volume)));
    IgnoreOptions next = update.apply(current);
    if (!hasDisk && !next.equals(next.intersectWith(current))) {
      Household household = transaction.getSnapshot().getHousehold();
      Volume recorded = Objects.requireNonNull(household.volumes().get(volume));
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "an earlier edit excluded these files of volume \"%s\": include them on device \"%s\", which has its disk"
              .formatted(recorded.name(), household.getDeviceName(recorded.host())));
    }
    // A repeated restriction is written too, so that it outranks a concurrent inclusion.
    if (!next.equals(current)
        || !update.apply(IgnoreOptions.INCLUDE_ALL).equals(IgnoreOptions.INCLUDE_ALL)) {
      byte[] data =
          new ByteWriter()
              .writeBoolean(next.includesClutter())
              .writeBoolean(next.includesCredentials())
              .toByteArray();
      transaction.putResolved(createKey(volume), Body.of(RecordType.PROPERTY, Id.NONE, data));
    }
  }

  /** Returns what every concurrent edit allows. */
  static IgnoreOptions readLimit(ReplicaSnapshot snapshot, Id volume) {
    return decodeLeaves(snapshot.findState(createKey(volume)));
  }

  private static IgnoreOptions decodeLeaves(@Nullable RecordState state) {
    return Stream.ofNullable(state)
        .flatMap(record -> record.leaves().stream())
        .map(leaf -> new ByteReader(leaf.body().data()))
        .map(reader -> new IgnoreOptions(reader.readBoolean(), reader.readBoolean()))
        .reduce(IgnoreOptions.INCLUDE_ALL, IgnoreOptions::intersectWith);
  }

  private static RecordKey createKey(Id volume) {
    return new RecordKey(volume, Fields.SHARED_CLASSES);
  }
}
