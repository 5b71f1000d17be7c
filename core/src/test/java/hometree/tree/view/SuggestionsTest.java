package hometree.tree.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.MissingAttachment;
import hometree.tree.MissingQuery;
import hometree.tree.Suggestion;
import hometree.tree.Suggestion.Evidence;
import hometree.tree.TreeFixture;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks the ranking of suggestions, and which of them can be accepted in bulk. */
class SuggestionsTest extends TreeFixture {
  @Test
  void contentRanksAboveNames() {
    Id missing = createComparedFile(volume, "a.jpg", "beach");
    annotateAndDelete(missing);
    Id namesake = createFile(createDirectory("x"), "A.JPG");
    Id unhashed = create(createFileBody(volume, "b.jpg", 100));
    Id copy = createComparedFile(volume, "c.jpg", "beach");

    assertThat(listSuggestions())
        .extracting(Suggestion::id, Suggestion::evidence, Suggestion::isUnambiguous)
        .containsExactly(
            tuple(copy, List.of(Evidence.DIGEST), true),
            tuple(unhashed, List.of(Evidence.SIZE_AND_MTIME), false),
            tuple(namesake, List.of(Evidence.NAME), false));
  }

  @Test
  void aDifferingDigestVetoesSizeAndMtime() {
    annotateAndDelete(createComparedFile(volume, "a.jpg", "beach"));
    createComparedFile(volume, "b.jpg", "city");

    assertThat(listSuggestions()).isEmpty();
  }

  @Test
  void twoEqualCandidatesAreAmbiguous() {
    annotateAndDelete(createFile(volume, "a.jpg"));
    createFile(createDirectory("x"), "a.jpg");
    createFile(createDirectory("y"), "a.jpg");

    assertThat(listSuggestions()).hasSize(2).noneMatch(Suggestion::isUnambiguous);
  }

  @Test
  void namesakeInNamesakeDirectoryOutranksEarlierOnes() {
    annotateAndDelete(createFile(createDirectory("Trip"), "a.jpg"));
    createFile(createDirectory("x"), "a.jpg");
    createFile(createDirectory("y"), "a.jpg");
    Id directory = create(createBody(RecordType.DIRECTORY, createDirectory("z"), "TRIP"));
    Id target = createFile(directory, "a.jpg");

    assertThat(listSuggestions().getFirst())
        .extracting(Suggestion::id, Suggestion::isUnambiguous)
        .containsExactly(target, true);
  }

  @Test
  void twoMissingEntriesDoNotShareOneTarget() {
    Id first = createFile(createDirectory("x"), "a.jpg");
    Id second = createFile(createDirectory("y"), "a.jpg");
    annotateAndDelete(first);
    annotateAndDelete(second);
    Id target = createFile(volume, "a.jpg");

    assertThat(listSuggestions()).hasSize(2).noneMatch(Suggestion::isUnambiguous);
    assertRefused(
        ErrorCode.INVALID_REQUEST,
        "twice",
        () ->
            editor.attachMissing(
                List.of(
                    new MissingAttachment(first, target), new MissingAttachment(second, target))));
  }

  @Test
  void aDifferingValueIsAmbiguousAndADetachedEntryIsOmitted() {
    Id missing = createFile(volume, "a.jpg");
    annotateAndDelete(missing);
    Id target = createFile(volume, "a.jpg");
    setField(target, "note", "own");
    assertThat(listSuggestions()).hasSize(1).noneMatch(Suggestion::isUnambiguous);

    editor.attachMissing(missing, target);
    editor.detachEntry(target, Map.of(), null);

    assertThat(statEntry(target).attributes()).containsEntry("note", "own");
    assertThat(listSuggestions()).isEmpty();
  }

  @Test
  void aDirectoryIsSuggestedByItsSample() {
    Id missing = createDirectory("old");
    Id file = create(createFileBody(missing, "a.jpg", 7));
    setField(missing, "note", "trip");
    deleteEntry(file);
    put(RecordKey.ofEntity(missing), Body.ofTombstone(RecordType.DIRECTORY));
    Id copy = createDirectory("new");
    create(createFileBody(copy, "a.jpg", 7));

    assertThat(listSuggestions()).extracting(Suggestion::id).containsExactly(copy);
  }

  private Id createDirectory(String name) {
    return create(createBody(RecordType.DIRECTORY, volume, name));
  }

  private void annotateAndDelete(Id file) {
    setField(file, "note", "sunset");
    deleteEntry(file);
  }

  private List<Suggestion> listSuggestions() {
    return tree
        .getView()
        .searchMissing(new MissingQuery(null, null, null, true), 10, null)
        .entries()
        .stream()
        .flatMap(entry -> entry.suggestions().stream())
        .toList();
  }
}
