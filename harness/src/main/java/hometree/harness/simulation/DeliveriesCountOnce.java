package hometree.harness.simulation;

import hometree.harness.Counters;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.tree.DeliveryId;
import hometree.tree.identity.Component;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A phone's edit has one effect, however many members applied it: no state shows a note that a
 * later edit replaced, and the final tree is that of applying each edit once. Notes are unique.
 */
final class DeliveriesCountOnce implements Invariant {
  private final Counters counters;
  private final Set<DeliveryId> appliedIds = new HashSet<>();

  /** By file: the notes that no acknowledged edit has replaced. */
  private final Map<Id, Set<String>> currentNotes = new HashMap<>();

  /** By note: the session that acknowledged its first replacement. */
  private final Map<String, VersionVector> replacements = new HashMap<>();

  /** By path: the linked files. */
  private final Map<String, Set<Id>> albums = new TreeMap<>();

  private final Set<String> lostBaseTexts = new HashSet<>();

  private int nameCount;

  DeliveriesCountOnce(Counters counters) {
    this.counters = counters;
  }

  /** Returns the winner and the conflicts of the note of {@code file}, as the tree shows them. */
  static List<Revision> listNotes(ReplicaSnapshot snapshot, Id file) {
    RecordState state = Component.of(snapshot, file).readAnnotations().get(Fields.NOTE);
    return state == null ? List.of() : state.leaves();
  }

  String createNote(Id file) {
    String text = "note " + ++nameCount;
    currentNotes.computeIfAbsent(file, _ -> new HashSet<>()).add(text);
    return text;
  }

  String createAlbum() {
    String path = "/album " + ++nameCount;
    albums.put(path, new HashSet<>());
    return path;
  }

  void recordApplication(DeliveryId id) {
    counters.increment(appliedIds.add(id) ? "applied edits" : "edits applied by a further member");
  }

  void recordReplacement(Id file, String text, VersionVector session) {
    if (!text.isEmpty()) {
      Objects.requireNonNull(currentNotes.get(file)).remove(text);
      replacements.putIfAbsent(text, session);
    }
  }

  void recordLink(String path, Id file) {
    Objects.requireNonNull(albums.get(path)).add(file);
  }

  void recordUnlink(String path, Id file) {
    Objects.requireNonNull(albums.get(path)).remove(file);
  }

  /**
   * An edit has replaced revisions with {@code texts} that no member holds any more. It cannot
   * supersede the revisions that their redelivery writes.
   */
  void recordLostBase(List<String> texts) {
    counters.increment("edits whose base was lost");
    lostBaseTexts.addAll(texts);
  }

  /** {@code newPath} is null for a deletion. */
  void recordAlbumChange(String path, @Nullable String newPath) {
    Set<Id> links = Objects.requireNonNull(albums.remove(path));
    if (newPath != null) {
      albums.put(newPath, links);
    }
  }

  @Override
  public void check(SimulatedProcess process, ReplicaSnapshot snapshot) {
    for (Id file : currentNotes.keySet()) {
      listNotes(snapshot, file).stream()
          .findFirst()
          .ifPresent(winner -> {
            VersionVector replacement = replacements.get(winner.body().decodeText());
            require(
                replacement == null
                    || lostBaseTexts.contains(winner.body().decodeText())
                    || !snapshot.covers(replacement),
                () -> process.machine + " shows the replaced " + winner.body().decodeText());
          });
    }
  }

  /** Call it once every edit is acknowledged and the replicas have converged. */
  void checkFinalTree(SimulatedProcess process) {
    currentNotes.forEach((file, expectedNotes) -> {
      Set<String> notes =
          listNotes(process.replica.getSnapshot(), file).stream()
              .filter(leaf -> !leaf.body().deleted())
              .map(leaf -> leaf.body().decodeText())
              .filter(text -> expectedNotes.contains(text) || !lostBaseTexts.contains(text))
              .collect(Collectors.toSet());
      require(
          notes.equals(expectedNotes),
          () -> file + " has the notes " + notes + ", expected " + expectedNotes);
    });
    Map<String, Set<Id>> shownAlbums = new TreeMap<>();
    for (var entry : new TreeWalk(process.tree.getView()).getEntries()) {
      if (entry.getKey().startsWith("/album")) {
        Set<Id> links =
            shownAlbums.computeIfAbsent(
                "/" + entry.getKey().split("/", 3)[1], _ -> new HashSet<>());
        if (!entry.getValue().isDirectory()) {
          links.add(Id.parse(entry.getValue().id()));
        }
      }
    }
    require(
        shownAlbums.equals(albums), () -> "the albums are " + shownAlbums + ", expected " + albums);
  }
}
