package hometree.harness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.checker.check.Report;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Acknowledgement;
import hometree.harness.checker.history.Event.Attempt;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Event.FinalState;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.checker.history.Event.Rollback;
import hometree.harness.checker.history.Event.Setup;
import hometree.harness.checker.history.Event.Stop;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.Marks;
import hometree.harness.checker.history.WriteId;
import hometree.harness.checker.history.WriteKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small histories on both sides of each promise's boundary. Device 0 makes all writes. */
class HistoryCheckTest {
  private static final long SECOND = 1_000_000;
  private static final Map<String, String> TREE =
      Map.of("/Devices/d0/disk", "a", "/Devices/d1/disk", "b");

  private final List<Event> events = new ArrayList<>(List.of(new Setup(0, 2)));
  private final int[] incarnations = new int[2];
  private long micros;
  private int writeCount;

  @Test
  void wipeMayDestroyOnlyWritesThatNoOtherDeviceShowed() {
    addWrite(WriteKind.ADD_TAG, 0);
    addListing(1, "", "d0-0");
    addWrite(WriteKind.ADD_TAG, 1);
    addRollback(0, 0);
    assertThat(checkWithFinalMarks("d0-0")).isEmpty();
    assertThat(checkWithFinalMarks()).contains("P1");
  }

  @Test
  void restoreKeepsWhatPrecededTheBackup() {
    addWrite(WriteKind.ADD_TAG, 0);
    long backupMicros = advanceClock();
    addWrite(WriteKind.ADD_TAG, 1);
    addRollback(0, backupMicros);
    assertThat(checkWithFinalMarks("d0-0")).isEmpty();
    assertThat(checkWithFinalMarks()).containsExactly("P1");
  }

  @Test
  void acknowledgedRemovalMustSurvive() {
    addWrite(WriteKind.CREATE_FOLDER, 0);
    addWrite(WriteKind.DELETE_FOLDER, 0);
    assertThat(checkWithFinalMarks()).isEmpty();
    assertThat(checkWithFinalMarks("d0-0")).contains("P1");
  }

  @Test
  void listingMustShowAPrefix() {
    addWrite(WriteKind.ADD_TAG, 0);
    addWrite(WriteKind.REMOVE_TAG, 0);
    addWrite(WriteKind.ADD_LINK, 2);
    addListing(1, "", "d0-0");
    assertThat(checkWithFinalMarks("d0-2")).isEmpty();
    addListing(1, "", "d0-0", "d0-2");
    assertThat(checkWithFinalMarks("d0-2")).containsExactly("P3");
  }

  @Test
  void onlyASessionCarriesAWriteToAnotherDevice() {
    addWrite(WriteKind.ADD_TAG, 0);
    addListing(1, "");
    assertThat(checkWithFinalMarks("d0-0")).isEmpty();
    addListing(1, "d0-0/session");
    assertThat(checkWithFinalMarks("d0-0")).containsExactly("P3");
  }

  @Test
  void deviceGoesBackOnlyThroughARollback() {
    addWrite(WriteKind.ADD_TAG, 0);
    addListing(1, "", "d0-0");
    addRollback(1, 1);
    addListing(1, "");
    addListing(1, "", "d0-0");
    assertThat(checkWithFinalMarks("d0-0")).isEmpty();
    addListing(1, "");
    assertThat(checkWithFinalMarks("d0-0")).containsExactly("P3");
  }

  @Test
  void revisionHasOneContent() {
    events.add(new Read(1, 0, 0, "r1", 0, "r1", "e1", 1, 100, "", 0, 0, 1));
    assertThat(checkWithFinalMarks()).isEmpty();
    events.add(new Read(1, 0, 0, "r1", 0, "r1", "e1", 2, 100, "", 2, 2, 3));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
  }

  @Test
  void ownerReadsItsDiskUnlessTheVolumeIsDetached() {
    events.add(new Event.Rewrite(0, 1, 1, 0, 1));
    events.add(new Read(0, 0, 1, "r1", 0, "r1", "e1", 0, 100, "", 10, 10, 11));
    events.add(new Fault(0, Fault.VOLUME_DETACHED, false, 2, 9));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
    events.add(new Fault(0, Fault.VOLUME_DETACHED, false, 9, 12));
    assertThat(checkWithFinalMarks()).isEmpty();
  }

  @Test
  void refusalIsLateUnlessTheReadingDeviceWasFrozen() {
    events.add(createRefusedRead("owner_unreachable", 4));
    events.add(new Fault(0, "SIGSTOP", true, 0, 4 * SECOND));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
    events.add(new Fault(1, "SIGSTOP", true, 0, 2 * SECOND));
    assertThat(checkWithFinalMarks()).isEmpty();
  }

  @Test
  void finalStatesMustExistAgreeMatchTheDiskAndBeOnTime() {
    events.addAll(List.of(new Stop(0, 0), createFinalState(0, TREE, Map.of())));
    assertThat(checkEvents(events)).containsExactly("P4");
    events.add(createFinalState(1, TREE, Map.of()));
    assertThat(checkEvents(events)).isEmpty();
    events.add(createFinalState(1, Map.of(), Map.of()));
    assertThat(checkEvents(events)).containsExactly("P4");
    events.add(createFinalState(1, TREE, Map.of("unlisted", "directory")));
    assertThat(checkEvents(events)).containsExactly("P4");
    micros += 60 * SECOND;
    events.add(createFinalState(1, TREE, Map.of()));
    assertThat(checkEvents(events)).containsExactly("P4");
  }

  @Test
  void mountMayRefuseReadsInTimeButMustList() {
    events.add(new Fault(0, "KILL", false, 0, 9 * SECOND));
    events.add(createRefusedRead(Failure.MOUNT_ERROR, 2));
    assertThat(checkWithFinalMarks()).isEmpty();
    events.add(createRefusedRead(Failure.MOUNT_ERROR, 4));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
    events.set(events.size() - 1, new Failure(1, 0, "list", false, Failure.MOUNT_ERROR, "", 0, 1));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
  }

  @Test
  void brokenReadMustFailWithinThreeSecondsOfItsLastBytes() {
    events.add(new Fault(0, "KILL", false, 0, 9 * SECOND));
    Map.of("read", Failure.MOUNT_ERROR, "transfer", Failure.NO_RESPONSE)
        .forEach((operation, code) -> {
          events.add(
              new Failure(1, 0, operation, false, code, "", 0, 100, 0, 5 * SECOND, 8 * SECOND));
          assertThat(checkWithFinalMarks()).isEmpty();
          events.set(
              events.size() - 1,
              new Failure(1, 0, operation, false, code, "", 0, 100, 0, 4 * SECOND, 8 * SECOND));
          assertThat(checkWithFinalMarks()).containsExactly("P2");
          events.removeLast();
        });
  }

  @Test
  void responseBreaksOffOnlyPromptlyAndForAFileThatChanged() {
    events.add(new Event.Disconnection(List.of(1), List.of(2), 0, 90 * SECOND));
    events.add(new Event.Rewrite(0, 4, 1, SECOND, SECOND));
    assertThat(checkWithFailedRead("transfer", Failure.NO_RESPONSE, 59)).containsExactly("P2");
    assertThat(checkWithFailedRead("transfer", Failure.NO_RESPONSE, 2)).containsExactly("P2");

    events.add(new Event.Rewrite(0, 3, 1, SECOND, SECOND));
    assertThat(checkWithFailedRead("transfer", Failure.NO_RESPONSE, 2)).isEmpty();
    assertThat(checkWithFailedRead("transfer", Failure.NO_RESPONSE, 4)).containsExactly("P2");
  }

  @Test
  void changeIsReportedOnlySoonAfterARewrite() {
    assertThat(checkWithFailedRead("read", "revision_changed", 600)).containsExactly("P2");
    assertThat(checkWithFailedRead("read", "revision_changed", 1)).containsExactly("P2");

    events.add(new Event.Rewrite(0, 3, 1, 5 * SECOND, 5 * SECOND));
    events.add(new Event.Rewrite(0, 3, 2, 599 * SECOND, 599 * SECOND));
    assertThat(checkWithFailedRead("read", "revision_changed", 8)).isEmpty();
    assertThat(checkWithFailedRead("read", "revision_changed", 9)).containsExactly("P2");
    assertThat(checkWithFailedRead("read", "revision_changed", 600)).containsExactly("P2");
  }

  @Test
  void laterDisconnectionDoesNotExcuseAStall() {
    events.add(new Event.Disconnection(List.of(1), List.of(0), 100 * SECOND, 110 * SECOND));

    assertThat(checkWithFailedRead("read", "owner_unreachable", 102)).containsExactly("P2");
    assertThat(checkWithFailedRead("transfer", Failure.NO_RESPONSE, 102)).containsExactly("P2");
  }

  @Test
  void disconnectionsThatAreOneMillisecondApartCountAsOne() {
    for (long start = 0; start < 30 * SECOND; start += 2 * SECOND) {
      events.add(new Event.Disconnection(List.of(1), List.of(0), start, start + 2 * SECOND - 1000));
    }

    assertThat(checkWithFailedRead("read", "owner_unreachable", 3)).isEmpty();
    assertThat(checkWithFailedRead("read", "owner_unreachable", 29)).containsExactly("P2");
    events.add(new Read(1, 0, 0, "r1", 0, "r1", "e1", 1, 100, "", 0, 0, 31 * SECOND));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
  }

  @Test
  void connectedOwnerRefusesOnlyWhileItRecoversAndPromptly() {
    events.add(new Fault(0, "KILL", false, -20 * SECOND, -10 * SECOND));
    events.add(new Fault(2, "KILL", false, 0, 9 * SECOND));
    events.add(new Event.StatusChange(0, "recovering", "", -10 * SECOND));
    events.add(new Event.StatusChange(0, "ready", "", -8 * SECOND));
    assertThat(checkWithFailedRead("read", "owner_unreachable", 0)).containsExactly("P2");
    assertThat(checkWithFailedRead("read", Failure.MOUNT_ERROR, 1)).containsExactly("P2");

    events.removeLast();
    assertThat(checkWithFailedRead("read", "owner_unreachable", 1)).isEmpty();
    assertThat(checkWithFailedRead("read", "owner_unreachable", 4)).containsExactly("P2");
  }

  @Test
  void refusalIsDueThreeSecondsAfterTheOwnerIsDisconnected() {
    events.add(new Event.Disconnection(List.of(1), List.of(2), 3 * SECOND, 9 * SECOND));
    assertThat(checkWithFailedRead("read", "owner_unreachable", 6)).containsExactly("P2");

    events.add(new Event.Disconnection(List.of(0), List.of(1), 3 * SECOND, 9 * SECOND));
    assertThat(checkWithFailedRead("read", "owner_unreachable", 6)).isEmpty();

    events.add(new Event.Disconnection(List.of(0), List.of(1), 0, SECOND));
    assertThat(checkWithFailedRead("read", "owner_unreachable", 6)).isEmpty();

    events.add(new Event.Disconnection(List.of(0), List.of(1), 2 * SECOND, 4 * SECOND));
    assertThat(checkWithFailedRead("read", "owner_unreachable", 6)).containsExactly("P2");
  }

  @Test
  void readMustNotOutlastADisconnectionOfOverThreeSeconds() {
    events.add(new Event.Rewrite(0, 0, 1, 8 * SECOND, 8 * SECOND));
    Event success = new Read(1, 0, 0, "r1", 0, "r1", "e1", 1, 100, "", 0, 0, 9 * SECOND);
    Event failure =
        new Failure(1, 0, "read", false, "revision_changed", "", 0, 0, 0, 0, 9 * SECOND);
    events.add(new Event.Disconnection(List.of(1), List.of(0), SECOND, 4 * SECOND));
    for (Event read : List.of(success, failure)) {
      events.add(read);
      assertThat(checkWithFinalMarks()).isEmpty();
      events.add(new Event.Disconnection(List.of(1), List.of(0), 4 * SECOND, 8 * SECOND));
      assertThat(checkWithFinalMarks()).containsExactly("P2");
      events.removeLast();
      events.removeLast();
    }
  }

  @Test
  void startOfTheOwnersProcessDoesNotExtendAStall() {
    addPowerLoss(-10, 0, 3);

    assertThat(checkWithFailedRead("read", "owner_unreachable", 3)).isEmpty();
    assertThat(checkWithFailedRead("read", "owner_unreachable", 5)).containsExactly("P2");
  }

  @Test
  void restartCommandDoesNotExtendAStall() {
    addPowerLoss(-10, 2, 5);

    assertThat(checkWithFailedRead("read", "owner_unreachable", 3)).isEmpty();
    assertThat(checkWithFailedRead("read", "owner_unreachable", 4)).containsExactly("P2");
  }

  @Test
  void readMayOutlastARestartCommandButMustNotWaitUntilTheOwnerListens() {
    addPowerLoss(-10, 4, 6);

    events.add(new Read(1, 0, 0, "r1", 0, "r1", "e1", 1, 100, "", 0, 0, 5 * SECOND));
    assertThat(checkWithFinalMarks()).isEmpty();
    events.add(new Read(1, 0, 0, "r1", 0, "r1", "e1", 1, 100, "", 0, 0, 7 * SECOND));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"replica_behind", Failure.MOUNT_ERROR})
  void rollbackExcusesRefusalsOnlyUntilTheDeviceHasListedWithItsPeersConnected(String code) {
    addRollback(1, 1);
    events.add(new Event.Disconnection(List.of(1), List.of(0), 0, 10 * SECOND));
    addListing(1, "");
    events.add(new Failure(1, 1, "list", false, code, "", 11 * SECOND, 12 * SECOND));
    micros = 20 * SECOND;
    addListing(1, "");
    assertThat(checkWithFinalMarks()).isEmpty();

    events.add(new Failure(1, 1, "list", false, code, "", 23 * SECOND, 24 * SECOND));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
  }

  @ParameterizedTest
  @CsvSource({"list, no_response", "list, cursor_expired", "read, no_response"})
  void lostRequestNeedsTheEndOfThatDevicesProcess(String operation, String code) {
    events.add(new Fault(0, "KILL", false, 0, 9 * SECOND));
    events.add(new Fault(1, "CUT_OFF", false, 0, 9 * SECOND));
    events.add(new Fault(1, "KILL", false, -3 * SECOND, -SECOND));
    assertThat(checkWithFailedRead(operation, code, 1)).containsExactly("P2");

    events.add(new Fault(1, "KILL", false, SECOND, 9 * SECOND));
    assertThat(checkWithFailedRead(operation, code, 1)).isEmpty();
  }

  @Test
  void powerLossExplainsALostRequestButAPartitionDoesNot() {
    events.add(new Event.Disconnection(List.of(1), List.of(0), SECOND, 9 * SECOND));
    assertThat(checkWithFailedRead("list", Failure.NO_RESPONSE, 1)).containsExactly("P2");

    events.add(new Fault(1, Fault.EXTERNAL_KILL, false, 7 * SECOND, 9 * SECOND));
    assertThat(checkWithFailedRead("list", Failure.NO_RESPONSE, 1)).isEmpty();
  }

  @Test
  void killDoesNotExcuseTheStallBeforeIt() {
    events.add(new Fault(1, "KILL", false, 4 * SECOND, 9 * SECOND));

    assertThat(checkWithFailedRead("read", Failure.NO_RESPONSE, 4)).containsExactly("P2");
  }

  @Test
  void eachRequestOfAListingHasThreeSecondsWhileTheDeviceRuns() {
    Marks marks = Marks.parseNames(List.of(), List.of());
    events.add(new Listing(1, 0, "", "api", 9, marks, 3 * SECOND, 0, 20 * SECOND));
    assertThat(checkWithFinalMarks()).isEmpty();
    events.add(new Listing(1, 0, "", "api", 1, marks, 4 * SECOND, 0, 4 * SECOND));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
    events.add(new Fault(1, "SIGSTOP", true, 0, SECOND));
    assertThat(checkWithFinalMarks()).isEmpty();
  }

  @Test
  void readThatEndsDuringADisconnectionMustBeginWithinThreeSeconds() {
    events.add(new Event.Disconnection(List.of(1), List.of(0), SECOND, 20 * SECOND));
    events.add(new Read(1, 0, 0, "r1", 0, "r1", "e1", 1, 100, "", 0, 4 * SECOND, 9 * SECOND));
    assertThat(checkWithFinalMarks()).isEmpty();
    events.add(new Read(1, 0, 0, "r1", 0, "r1", "e1", 1, 100, "", 0, 5 * SECOND, 9 * SECOND));
    assertThat(checkWithFinalMarks()).containsExactly("P2");
  }

  @Test
  void eventThatClosesNoConnectionExcusesNoLaterRefusal() {
    List<List<Event>> histories =
        List.of(
            List.of(new Fault(0, Fault.STATE_TRANSFER, false, 0, 0)),
            List.of(new Fault(1, Fault.CHECKER_PAUSE, true, -2 * SECOND, -SECOND)),
            List.of(
                new Event.StatusChange(0, "recovering", "", -2 * SECOND),
                new Event.StatusChange(0, "ready", "", -SECOND)));
    for (List<Event> history : histories) {
      events.addAll(history);
      assertThat(checkWithFailedRead("read", "owner_unreachable", 1))
          .as("%s", history)
          .containsExactly("P2");
      events.removeAll(history);
    }
  }

  @Test
  void refusalWithoutAKnownOwnerIsNotExcusedByAnotherDevicesFault() {
    events.add(new Fault(0, "KILL", false, 0, 9 * SECOND));
    events.add(new Failure(1, 0, "read", false, "owner_unreachable", "", 0, SECOND));

    assertThat(checkWithFinalMarks()).containsExactly("P2");
  }

  private static Failure createRefusedRead(String code, int endSeconds) {
    return new Failure(1, 0, "read", false, code, "", 0, 0, 0, 0, endSeconds * SECOND);
  }

  private void addPowerLoss(int startSeconds, int restartSeconds, int listenSeconds) {
    long listenMicros = listenSeconds * SECOND;
    events.add(
        new Event.Disconnection(List.of(0), List.of(1), startSeconds * SECOND, listenMicros));
    events.add(new Fault(0, Fault.EXTERNAL_KILL, false, restartSeconds * SECOND, listenMicros));
  }

  @Test
  void statusMustNotChangeAfterTheDeadline() {
    events.addAll(List.of(new Stop(0, 0), new Stop(1, SECOND)));
    events.addAll(
        List.of(createFinalState(0, TREE, Map.of()), createFinalState(1, TREE, Map.of())));
    events.add(new Event.StatusChange(0, "ready", "a", 61 * SECOND));
    assertThat(checkEvents(events)).isEmpty();
    events.add(new Event.StatusChange(0, "ready", "b", 62 * SECOND));
    assertThat(checkEvents(events)).containsExactly("P4");
  }

  @Test
  void syntheticListingsMustExistAgreeAndMatchTheDisks() {
    events.add(new Event.SyntheticListing(0, 2, 3, 7, 9));
    assertThat(checkWithFinalMarks()).containsExactly("P4");
    events.add(new Event.SyntheticListing(1, 2, 4, 7, 9));
    assertThat(checkWithFinalMarks()).isEmpty();
    events.set(events.size() - 1, new Event.SyntheticListing(1, 2, 4, 7, 8));
    assertThat(checkWithFinalMarks()).containsExactly("P4");
    events.set(events.size() - 1, new Event.SyntheticListing(1, 2, 5, 7, 9));
    assertThat(checkWithFinalMarks()).containsExactly("P4");
  }

  /** Checks the history with a read of file 3 of device 0, by device 1, from time 0. */
  private Set<String> checkWithFailedRead(String operation, String code, int endSeconds) {
    int byteCount = operation.equals("transfer") ? 100 : 0;
    events.add(
        new Failure(
            1,
            0,
            operation,
            false,
            code,
            "/Content/d0-3.dat",
            0,
            byteCount,
            0,
            0,
            endSeconds * SECOND));
    Set<String> violatedPromises = checkWithFinalMarks();
    events.removeLast();
    return violatedPromises;
  }

  private long advanceClock() {
    micros += SECOND;
    return micros;
  }

  private void addWrite(WriteKind kind, int target) {
    WriteId id = new WriteId(0, writeCount++);
    events.add(new Attempt(id, incarnations[0], kind, target, "", advanceClock()));
    events.add(new Acknowledgement(id, advanceClock()));
  }

  private void addRollback(int device, long backupMicros) {
    events.add(new Rollback(device, incarnations[device]++, backupMicros, advanceClock()));
  }

  private void addListing(int device, String session, String... names) {
    events.add(createListing(device, session, names));
  }

  private Listing createListing(int device, String session, String... names) {
    return new Listing(
        device,
        incarnations[device],
        session,
        "api",
        1,
        Marks.parseNames(List.of(names), List.of()),
        SECOND,
        advanceClock(),
        advanceClock());
  }

  private FinalState createFinalState(
      int device, Map<String, String> tree, Map<String, String> disk, String... names) {
    return new FinalState(
        createListing(device, "", names),
        tree,
        List.of(),
        Map.of(),
        Map.of(),
        disk,
        Map.of(),
        Map.of(),
        advanceClock());
  }

  private Set<String> checkWithFinalMarks(String... names) {
    List<Event> completed = new ArrayList<>(events);
    completed.add(new Stop(0, advanceClock()));
    completed.add(createFinalState(0, TREE, Map.of(), names));
    completed.add(createFinalState(1, TREE, Map.of(), names));
    return checkEvents(completed);
  }

  private static Set<String> checkEvents(List<Event> history) {
    return Report.checkHistory(new History(history)).getViolatedPromises();
  }
}
