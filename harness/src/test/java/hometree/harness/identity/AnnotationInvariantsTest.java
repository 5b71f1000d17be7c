package hometree.harness.identity;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import hometree.harness.identity.DeviceState.Metadata;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hand-made histories of one device, each with a state that is accepted and one that is not. */
class AnnotationInvariantsTest {
  private static final String TAG = DeviceState.TAG_PREFIX + "trip";

  private final FileModel model = new FileModel();
  private final AnnotationLog log = new AnnotationLog(model);
  private final IdentityInvariant survival = new AnnotationsSurvive(log);
  private final IdentityInvariant following = new AnnotationsFollowEntries(model, log);
  private final LogicalEntry root = model.addRoot("volume", 0);
  private final LogicalEntry first = createFile("first");
  private final LogicalEntry second = createFile("second");

  @BeforeEach
  void recordMetadata() {
    model.recordMetadata();
  }

  @Test
  void anEqualTagOnAnUnrelatedFileDoesNotReplaceALostOne() {
    addTag(first, "1");
    addTag(second, "2");

    survival.checkState(0, createState(listTagged(first, "1"), listTagged(second, "2")));
    assertLost(createState(listTagged(second, "2")));
  }

  @Test
  void anUnrelatedRevisionIsRejectedOnAFileThatHasHadItsValue() {
    addTag(first, "1");
    addTag(second, "2");

    following.checkState(0, createState(listTagged(first, "1")));
    assertUnrelated(createState(listTagged(first, "2")));
  }

  @Test
  void aListingFromTheMiddleOfAnActionShowsOnlyTheValuesOfItsName() {
    addTag(first, "1");
    Map<String, List<Leaf>> fields = listTagged(first, "1").fields();

    following.checkState(
        0, createState(new ListedEntry("", new Metadata("volume/first", 9, 9), fields)));
    assertUnrelated(createState(new ListedEntry("", new Metadata("volume/second", 9, 9), fields)));
  }

  @Test
  void aRemovalDoesNotExemptAnEqualTagThatItsDeviceLacked() {
    addTag(first, "1");
    addTag(first, "2");
    removeTag(first, "1", "1"::equals);

    survival.checkState(0, createState(listTagged(first, "2")));
    assertLost(createState());
  }

  @Test
  void aRemovalThatTookNoEffectExemptsNothingAfterTheRound() {
    addTag(first, "1");
    removeTag(first, "1", _ -> true);
    survival.checkState(0, createState());

    log.clearFailedSupersessions(createState(listTagged(first, "1")));

    assertLost(createState());
  }

  private void assertLost(DeviceState state) {
    assertThatThrownBy(() -> survival.checkState(0, state))
        .hasMessageContaining("on no live or missing entry");
  }

  private void assertUnrelated(DeviceState state) {
    assertThatThrownBy(() -> following.checkState(0, state))
        .hasMessageContaining("on the unrelated");
  }

  private LogicalEntry createFile(String name) {
    return model.addEntry(root, name, new LogicalEntry.Storage(new byte[1], 1));
  }

  private void addTag(LogicalEntry file, String revision) {
    AnnotationWrite write = log.addAttempt(0, file, TAG, "", List.of(), _ -> false);
    write.revision = revision;
    write.isRevisionCertain = true;
    write.holders.set(0);
  }

  private void removeTag(LogicalEntry file, String revision, Predicate<String> mayBeOnTarget) {
    log.addAttempt(1, file, TAG, null, List.of(new Leaf("", revision)), mayBeOnTarget);
  }

  private static ListedEntry listTagged(LogicalEntry file, String revision) {
    return new ListedEntry(
        file.name, file.getMetadata(), Map.of(TAG, List.of(new Leaf("", revision))));
  }

  private static DeviceState createState(ListedEntry... liveEntries) {
    return new DeviceState(List.of(liveEntries), List.of());
  }
}
