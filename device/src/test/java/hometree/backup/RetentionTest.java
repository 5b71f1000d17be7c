package hometree.backup;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.Household;
import hometree.managed.ManagedDirectory;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.Presence;
import hometree.scan.disk.VolumePath;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final LocalDate TODAY = LocalDate.of(2024, 5, 1);
  private static final Id OLD = new Id(1, 1);
  private static final Id NEW = new Id(1, 2);

  private final Retention retention = new Retention();
  private final Retention.Time start =
      retention.getTime(toMillis(TODAY), createHousehold(TODAY, 2));
  private final FileHistory original =
      FileHistory.createEmpty(OLD, false)
          .replaceSpans("", 1, List.of(createSpan("", "a", OLD, 1)), start)
          .putCopy(createCopy(OLD));
  private final FileHistory replaced =
      original.replaceSpans("", 2, List.of(createSpan("", "a", NEW, 2)), start);

  @BeforeEach
  void setRetention() {
    retention.setKeepDays(30);
  }

  @Test
  void versionExpiresOnlyWhenTwoClocksAgree() {
    FileHistory history = replaced.putCopy(createCopy(NEW));
    LocalDate later = TODAY.plusDays(31);
    assertThat(listKept(history, TODAY.plusDays(29), createHousehold(TODAY.plusDays(29), 2)))
        .containsExactly(OLD, NEW);
    assertThat(listKept(history, later, createHousehold(TODAY, 2))).containsExactly(OLD, NEW);
    assertThat(listKept(history, TODAY, createHousehold(later.minusDays(1), 2)))
        .containsExactly(OLD, NEW);
    assertThat(listKept(history, later, createHousehold(later, 1))).containsExactly(OLD, NEW);
    assertThat(listKept(history, later, createHousehold(later, 2))).containsExactly(NEW);
  }

  @Test
  void clockThatWasBehindDoesNotAgeAVersion() {
    Household household = createHousehold(TODAY, 2);
    FileHistory deleted = original.closeSpan("", 2, retention.getTime(0, household));
    assertThat(listKept(deleted, TODAY, household)).containsExactly(OLD);
  }

  @Test
  void lastGoodVersionOutlastsItsRetention() {
    retention.addRunningTime(31 * Retention.DAY_MILLIS);
    Household household = createHousehold(TODAY, 1);
    assertThat(listKept(replaced, TODAY, household)).containsExactly(OLD);
    assertThat(listKept(replaced.putCopy(createCopy(NEW).withDamage(true)), TODAY, household))
        .containsExactly(OLD, NEW);
    assertThat(listKept(replaced.putCopy(createCopy(NEW)), TODAY, household)).containsExactly(NEW);
    assertThat(listKept(original.closeSpan("", 2, start), TODAY, household)).isEmpty();
  }

  @Test
  void largeLossSuspendsExpiryUntilItIsAccepted() {
    FileHistory history = replaced.putCopy(createCopy(NEW));
    retention.addRunningTime(31 * Retention.DAY_MILLIS);
    for (int count = 0; count < 19; count++) {
      retention.recordLoss(original, 100, start);
      retention.recordLoss(history, 100, start); // One file that is saved again and again.
    }
    assertThat(retention.getSuspendingFileCount()).isZero();
    retention.recordLoss(original, 100, start);
    assertThat(listKept(history, TODAY, createHousehold(TODAY, 1))).containsExactly(OLD, NEW);
    retention.acceptLosses();
    assertThat(listKept(history, TODAY, createHousehold(TODAY, 1))).containsExactly(NEW);
  }

  @Test
  void historiesOfRandomNamesSurviveEncodingAndGetPortablePaths() {
    Random random = new Random(1);
    int[] alphabet = "/aA. :\\?\né😀%con".codePoints().toArray();
    for (int round = 0; round < 2000; round++) {
      int[] codePoints =
          random
              .ints(random.nextInt(1, 700), round % 2, alphabet.length)
              .map(index -> alphabet[index])
              .toArray();
      String path = new String(codePoints, 0, codePoints.length);
      FileHistory history =
          replaced
              .replaceSpans("x/", 0, List.of(createSpan("x/", path, NEW, random.nextLong())), start)
              .closeSpan("x/", random.nextLong(), start);
      ByteWriter writer = new ByteWriter();
      FileHistory.encode(writer, history);
      assertThat(FileHistory.decode(new ByteReader(writer.toByteArray())))
          .usingRecursiveComparison()
          .isEqualTo(history);

      Copy copy = createCopy(NEW).withVersionPath(BackupLayout.toVersionPath(path, NEW, 0));
      VolumePath stored =
          BackupLayout.of(new Backup(OLD, "0123456789ab", "", "", path, 1, false))
              .getVersionPath(copy);
      ManagedDirectory.requireValidPath(stored);
      assertThat(stored.getNames())
          .noneMatch(name -> name.toString().matches("(?s).*[:\\\\?\n].*|.*[. ]|con"));
    }
  }

  private List<Id> listKept(FileHistory history, LocalDate ownDate, Household household) {
    Retention.Time now = retention.getTime(toMillis(ownDate), household);
    return history.expireSpans(span -> retention.isExpired(span, now, household)).copies().stream()
        .map(Copy::version)
        .toList();
  }

  private static Span createSpan(String folder, String path, Id version, long fromMillis) {
    return Span.open(folder, new Placement(path, OLD, version), fromMillis);
  }

  private static Copy createCopy(Id version) {
    return new Copy(version, 1, 0, 0600, "00", new int[] {7}, 0, "", "", false);
  }

  private static long toMillis(LocalDate date) {
    return date.toEpochDay() * Retention.DAY_MILLIS;
  }

  private static Household createHousehold(LocalDate referenceDate, int deviceCount) {
    Map<DeviceId, Member> members = new HashMap<>();
    Map<DeviceId, Presence> presences = new HashMap<>();
    for (int index = 0; index < deviceCount; index++) {
      DeviceId id = new DeviceId(1, index);
      members.put(id, new Member(id, "device", ""));
      presences.put(id, new Presence(List.of(), referenceDate));
    }
    return new Household(members, presences, Set.of(), Map.of(), Set.of(), null, referenceDate);
  }
}
