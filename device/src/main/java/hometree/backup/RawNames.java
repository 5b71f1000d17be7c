package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.disk.FileName;
import hometree.tree.column.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the bytes of the names that a catalog has as {@link Names#decodeName} escapes them. Only
 * the records tell an escape from a name that spells one.
 */
public final class RawNames {
  private static final Pattern ESCAPE = Pattern.compile("%[89A-F][0-9A-F]");

  private RawNames() {}

  /** Returns the names in the path of {@code file}, or none if each is its text in UTF-8. */
  public static List<FileName> findNames(ReplicaSnapshot snapshot, RestoredFile file) {
    if (!ESCAPE.matcher(file.path()).find()) {
      return List.of();
    }
    List<String> texts = List.of(file.path().split("/", -1));
    List<FileName> names = new ArrayList<>();
    List<Id> records = List.of(file.key().file());
    for (String text : texts.reversed()) {
      List<Body> bodies =
          records.stream()
              .flatMap(id -> Stream.ofNullable(snapshot.findState(RecordKey.ofEntity(id))))
              .flatMap(state -> state.streamRevisions())
              .map(revision -> revision.body())
              .filter(body -> Names.decodeName(body.data()).equals(text))
              .toList();
      names.addFirst(bodies.isEmpty() ? FileName.of(text) : new FileName(bodies.getFirst().data()));
      records = bodies.stream().map(Body::parent).filter(id -> !id.isNone()).distinct().toList();
    }
    return names.equals(texts.stream().map(FileName::of).toList()) ? List.of() : names;
  }
}
