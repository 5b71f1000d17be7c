package hometree.backup;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.Household;
import hometree.managed.ManagedDirectory;
import hometree.model.DeviceId;
import hometree.model.HouseholdZone;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.Presence;
import hometree.scan.disk.VolumePath;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
  private static final LocalDate TODAY = LocalDate.of(2024, 5, 1);
  private static final Id OLD = new Id(1, 1);
  private static final Id NEW = new Id(1, 2);

  private final Retention retention = new Retention();
  private final Retention.Time start = readClocks(TODAY, TODAY).toTime(0, List.of(0L));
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
    assertThat(listKept(history, later.minusDays(1), later.minusDays(1))).containsExactly(OLD, NEW);
    assertThat(listKept(history, later, TODAY)).containsExactly(OLD, NEW);
    assertThat(listKept(history, TODAY, later)).containsExactly(OLD, NEW);
    assertThat(listKept(history, later)).containsExactly(OLD, NEW);
    assertThat(listKept(history, later, later)).containsExactly(NEW);
  }

  @Test
  void clockThatWasBehindDoesNotAgeAVersion() {
    LocalDate past = TODAY.minusDays(40);
    for (Retention.Time ending :
        List.of(
            readClocks(LocalDate.EPOCH, TODAY).toTime(0, List.of(0L)),
            readClocks(past, past).toTime(0, List.of(40 * Retention.DAY_MILLIS)))) {
      FileHistory deleted = original.closeSpan("", 2, ending);
      assertThat(listKept(deleted, TODAY.plusDays(30), TODAY.plusDays(30))).containsExactly(OLD);
      assertThat(listKept(deleted, TODAY.plusDays(31), TODAY.plusDays(31))).isEmpty();
    }
  }

  @Test
  void endingWithoutASecondClockCountsFromTheNextPublishedDate() {
    LocalDate past = TODAY.minusDays(40);
    FileHistory deleted = original.closeSpan("", 2, readClocks(past, past).toTime(0, List.of()));
    assertThat(deleted.mapEndings(readClocks(TODAY, past)::confirmTime)).isEqualTo(deleted);
    assertThat(listKept(deleted, TODAY, TODAY)).containsExactly(OLD);
    FileHistory confirmed = deleted.mapEndings(readClocks(TODAY, TODAY)::confirmTime);
    assertThat(listKept(confirmed, TODAY.plusDays(30), TODAY.plusDays(30))).containsExactly(OLD);
    assertThat(listKept(confirmed, TODAY.plusDays(31), TODAY.plusDays(31))).isEmpty();
  }

  @Test
  void lastGoodVersionOutlastsItsRetention() {
    retention.addRunningTime(31 * Retention.DAY_MILLIS);
    assertThat(listKept(replaced, TODAY)).containsExactly(OLD);
    assertThat(listKept(replaced.putCopy(createCopy(NEW).withDamage(true)), TODAY))
        .containsExactly(OLD, NEW);
    assertThat(listKept(replaced.putCopy(createCopy(NEW)), TODAY)).containsExactly(NEW);
    assertThat(listKept(original.closeSpan("", 2, start), TODAY)).isEmpty();
  }

  @Test
  void largeLossSuspendsExpiryUntilItIsAccepted() {
    FileHistory history = replaced.putCopy(createCopy(NEW));
    retention.addRunningTime(31 * Retention.DAY_MILLIS);
    FileHistory savedAgain = overwriteFile(overwriteFile(original, 0, 0), 1, 1);
    assertThat(countUnusualLosses(Map.of(original, 81, savedAgain, 19))).isZero();
    assertThat(countUnusualLosses(Map.of(original, 80, savedAgain, 20))).isEqualTo(20);
    assertThat(countUnusualLosses(Map.of(original, 100))).isEqualTo(20);
    assertThat(listKept(history, TODAY)).containsExactly(OLD, NEW);
    retention.acceptLosses();
    assertThat(countUnusualLosses(Map.of(original, 80, savedAgain, 20))).isZero();
    assertThat(listKept(history, TODAY)).containsExactly(NEW);
  }

  @ParameterizedTest
  @CsvSource({"26, 26, 0", "24, 24, 30", "0, 500, 30", "500, 0, 30", "-500, 0, 30"})
  void dayOfTheGuardSlidesByTheClockOfTheOwnerAndOfTheHost(
      long ownerHour, long hostHour, long expectedCount) {
    FileHistory first = overwriteFile(original, 0, 0);
    FileHistory second = overwriteFile(original, ownerHour, hostHour);
    assertThat(countUnusualLosses(Map.of(original, 70, first, 15, second, 15)))
        .isEqualTo(expectedCount);
  }

  @Test
  void newFilesDoNotDiluteALoss() {
    FileHistory added =
        FileHistory.createEmpty(NEW, false)
            .replaceSpans("", 0, List.of(createSpan("", "b", NEW, toMillis(TODAY))), start);
    assertThat(
            countUnusualLosses(
                Map.of(original, 80, overwriteFile(original, 1, 1), 20, added, 1000)))
        .isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"-600, 0", "0, 0", "1, 20", "600, 20"})
  void onlyEarlierFilesOfTheSameHourDiluteALoss(long delaySeconds, long expectedCount) {
    long createdMillis = toMillis(TODAY) + Duration.ofMinutes(20).toMillis();
    FileHistory letter = createFile(createdMillis);
    FileHistory added = createFile(createdMillis + delaySeconds * 1000);

    assertThat(
            countUnusualLosses(
                Map.of(
                    letter, 80, overwriteFile(letter, 2, 2), 20, added.withOrigin(NEW, NEW), 1000)))
        .isEqualTo(expectedCount);
  }

  @Test
  void acceptedDeletionDoesNotDiluteALoss() {
    FileHistory deleted = original.closeSpan("", toMillis(TODAY), start);
    retention.acceptLosses();
    Retention.Time later = new Retention.Time(toMillis(TODAY), retention.getRunningMillis());
    FileHistory lost = original.closeSpan("", toMillis(TODAY), later);
    assertThat(countUnusualLosses(Map.of(original, 80, lost, 20, deleted, 1000))).isEqualTo(20);
  }

  @Test
  void suspensionOfFormat1Stays() {
    ByteWriter writer = new ByteWriter().writeVarint(30).writeVarint(31 * Retention.DAY_MILLIS);
    writer.writeBoolean(true).writeSignedVarint(toMillis(TODAY)).writeVarint(12);
    retention.decode(new ByteReader(writer.toByteArray()));
    ByteWriter rewritten = new ByteWriter();
    retention.encode(rewritten);
    retention.decode(new ByteReader(rewritten.toByteArray()));
    assertThat(countUnusualLosses(Map.of(original, 100))).isEqualTo(12);
    assertThat(listKept(replaced.putCopy(createCopy(NEW)), TODAY)).containsExactly(OLD, NEW);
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

  private List<Id> listKept(FileHistory history, LocalDate... dates) {
    ClockReadings now = readClocks(dates);
    return history.expireSpans(span -> retention.isExpired(span, now)).copies().stream()
        .map(Copy::version)
        .toList();
  }

  private long countUnusualLosses(Map<FileHistory, Integer> countsByHistory) {
    LossCounts losses = new LossCounts(retention.getSettledMillis(), 1, _ -> false);
    countsByHistory.forEach(losses::countHistory);
    retention.suspendIfUnusual(
        losses.splitDilutedHours(split -> countsByHistory.forEach(split::countHistory)));
    return retention.getSuspendingFileCount();
  }

  /** The hours are counted from the start of {@link #TODAY}. */
  private static FileHistory overwriteFile(FileHistory history, long ownerHour, long hostHour) {
    Id version = history.spans().getLast().version().next();
    long millis = toMillis(TODAY) + Duration.ofHours(ownerHour).toMillis();
    Retention.Time ending =
        new Retention.Time(toMillis(TODAY) + Duration.ofHours(hostHour).toMillis(), 0);
    return history
        .replaceSpans("", millis, List.of(createSpan("", "a", version, millis)), ending)
        .putCopy(createCopy(version));
  }

  private FileHistory createFile(long createdMillis) {
    return FileHistory.createEmpty(OLD, false)
        .replaceSpans("", 0, List.of(createSpan("", "a", OLD, createdMillis)), start)
        .putCopy(createCopy(OLD));
  }

  private static Span createSpan(String folder, String path, Id version, long fromMillis) {
    return Span.open(folder, new Placement(path, OLD, version), fromMillis);
  }

  private static Copy createCopy(Id version) {
    return new Copy(
        version,
        1,
        0,
        0600,
        "%016x".formatted(version.sequence()),
        new int[] {7},
        0,
        "",
        "",
        false);
  }

  private static long toMillis(LocalDate date) {
    return date.toEpochDay() * Retention.DAY_MILLIS;
  }

  /**
   * The first of {@code dates} is the host's. The reference date is the latest, as after a join.
   */
  private static ClockReadings readClocks(LocalDate... dates) {
    Map<DeviceId, Member> members = new HashMap<>();
    Map<DeviceId, Presence> presences = new HashMap<>();
    for (int index = 0; index < dates.length; index++) {
      DeviceId id = new DeviceId(1, index);
      members.put(id, new Member(id, "device", ""));
      presences.put(id, new Presence(List.of(), dates[index]));
    }
    LocalDate referenceDate = Collections.max(List.of(dates));
    return new ClockReadings(
        toMillis(dates[0]),
        new DeviceId(1, 0),
        new Household(
            members, presences, Set.of(), Map.of(), Set.of(), HouseholdZone.UTC, referenceDate));
  }
}
