package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.FinalState;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Event.NoteState;
import hometree.harness.client.ApiException;
import hometree.harness.client.Entry;
import hometree.harness.client.PageQuery;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;

/** Reads everything that a device shows, and its disk, once faults and writes have stopped. */
public final class FinalStateReader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A late state fails the check, but tells by how much it was late. */
  private static final Duration LATE_STATE_TIMEOUT = Duration.ofMinutes(2);

  private final CheckedDevice device;
  private final Map<String, String> tree = new TreeMap<>();
  private final Map<String, String> listedDisk = new TreeMap<>();
  private final String volumePath;

  private FinalStateReader(CheckedDevice device) {
    this.device = device;
    volumePath = "/Devices/" + Plan.formatDeviceName(device.index) + "/" + Plan.VOLUME_NAME + "/";
  }

  /** Returns the state of {@code device}, or nothing if a request failed or its tree changed. */
  public static Optional<FinalState> readState(CheckedDevice device) {
    // The tree comes first: a read would make the owner record a change that its scanner missed.
    return readMetadata(device)
        .map(state -> addContent(device, state).withEndMicros(Event.getCurrentMicros()));
  }

  /**
   * Reads the metadata repeatedly until {@code until}.
   *
   * <p>A reading takes seconds. The first one that follows the last status change therefore dates
   * from that change; a later one that differs from it dates from its own end.
   *
   * @return the last state, with the time since which the device has shown it
   */
  static FinalState readLastMetadata(CheckedDevice device, StatusMonitor monitor, Instant until) {
    Instant timeout = until.plus(LATE_STATE_TIMEOUT);
    FinalState stable = null;
    long previousStartMicros = 0;
    while (stable == null || Instant.now().isBefore(until)) {
      if (Instant.now().isAfter(timeout)) {
        throw new HarnessException("device " + device.index + " had no final state at " + timeout);
      }
      long startMicros = Event.getCurrentMicros();
      FinalState state = readMetadata(device).orElse(null);
      if (state == null || stable == null || !state.hasSameMetadata(stable)) {
        if (stable != null) {
          device.recorder.recordEvent(stable.log());
        }
        stable = state;
      }
      long changeMicros = monitor.getLastChangeMicros();
      if (stable != null && previousStartMicros < changeMicros && changeMicros < startMicros) {
        stable = stable.withEndMicros(Math.min(stable.endMicros(), changeMicros));
      }
      previousStartMicros = startMicros;
      Concurrency.sleep(POLL_INTERVAL);
    }
    return stable;
  }

  /** As {@link #readState}, without the file content. */
  public static Optional<FinalState> readMetadata(CheckedDevice device) {
    return Optional.ofNullable(
            device.tryRequests("final", false, new FinalStateReader(device)::requestMetadata))
        .flatMap(Function.identity());
  }

  /** Returns {@code state} with the versions that {@code device} reads and has on its disk. */
  public static FinalState addContent(CheckedDevice device, FinalState state) {
    return new FinalState(
        state.log(),
        state.tree(),
        state.conflicts(),
        state.notes(),
        state.listedDisk(),
        state.actualDisk(),
        readContentVersions(device),
        readDiskVersions(device),
        state.endMicros());
  }

  private Optional<FinalState> requestMetadata() {
    try {
      walkTree("");
    } catch (ApiException e) {
      // A change that arrives during the walk can rename a directory that was already listed.
      if (e.getResponse().getErrorCode().equals("not_found")) {
        return Optional.empty();
      }
      throw e;
    }
    Random random = device.plan.createRandom(device.index, "final");
    Listing log = new ListingClient(random).listPages(device, Session.NONE).listing();
    try {
      return Optional.of(
          new FinalState(
              log,
              tree,
              listConflicts(),
              readNotes(),
              listedDisk,
              device.volume.listFiles(),
              Map.of(),
              Map.of(),
              Event.getCurrentMicros()));
    } catch (IOException e) {
      throw new HarnessException("cannot list the volume of device " + device.index, e);
    }
  }

  /**
   * Leaves the synthetic volumes to {@link SyntheticFiles}: a walk of them takes minutes. A blocked
   * volume is empty, and stays with a wiped device's old member.
   */
  private void walkTree(String parent) {
    for (Entry entry : device.getClient().listEntries(PageQuery.ofPath(parent + "/"))) {
      if (entry.name().equals(Plan.SYNTHETIC_VOLUME_NAME)
          || entry.name().equals(Plan.BLOCKED_VOLUME_NAME)) {
        continue;
      }
      String path = parent + "/" + entry.name();
      tree.put(
          path,
          String.join(
              " ",
              entry.id(),
              entry.type(),
              Long.toString(entry.size()),
              entry.modified(),
              entry.taken(),
              entry.revision(),
              entry.device()));
      if (path.startsWith(volumePath)) {
        listedDisk.put(
            path.substring(volumePath.length()),
            CheckedVolume.describeFile(
                entry.isDirectory(),
                entry.size(),
                Instant.parse(Objects.requireNonNull(entry.modified()))));
      }
      // The subfolders of the log folder are marks, which have no content.
      if (entry.isDirectory() && !parent.equals(Plan.LOG_FOLDER)) {
        walkTree(path);
      }
    }
  }

  private List<String> listConflicts() {
    JsonNode page =
        device
            .getClient()
            .sendGet("/v1/conflicts?limit=" + PageQuery.MAX_LIMIT)
            .requireSuccess()
            .parseJson();
    List<String> conflicts = new ArrayList<>();
    page.path("entries").forEach(conflict -> conflicts.add(conflict.toString()));
    return conflicts;
  }

  private Map<Integer, NoteState> readNotes() {
    Map<Integer, NoteState> notes = new TreeMap<>();
    for (int note = 0; note < device.plan.getNoteCount(); note++) {
      JsonNode details = device.getClient().statId(device.getSlotId(Plan.formatNoteName(note)));
      List<String> leaves = listNoteValues(details.path("conflicts"));
      if (details.path("attributes").has("note")) {
        leaves.addFirst(details.at("/attributes/note").asText());
      }
      notes.put(note, new NoteState(leaves, listNoteValues(details.path("history"))));
    }
    return notes;
  }

  private static List<String> listNoteValues(JsonNode revisions) {
    List<String> values = new ArrayList<>();
    for (JsonNode revision : revisions) {
      if (revision.path("field").asText().equals("note")) {
        values.add(revision.path("value").asText());
      }
    }
    return values;
  }

  private static Map<String, Integer> readContentVersions(CheckedDevice device) {
    ReadClient reader = new ReadClient(device, device.plan.createRandom(device.index, "final"));
    Map<String, Integer> versions = new TreeMap<>();
    for (int index = 0; index < Plan.CONTENT_FILE_COUNT; index++) {
      for (int owner = 0; owner < device.plan.deviceCount(); owner++) {
        ContentFile file = new ContentFile(owner, index);
        versions.put(file.getName(), reader.readWholeFile(file));
      }
    }
    return versions;
  }

  private static Map<String, Integer> readDiskVersions(CheckedDevice device) {
    Map<String, Integer> versions = new TreeMap<>();
    for (int index = 0; index < Plan.CONTENT_FILE_COUNT; index++) {
      ContentFile file = new ContentFile(device.index, index);
      try {
        versions.put(file.getName(), device.volume.readVersion(file));
      } catch (IOException e) {
        throw new HarnessException("cannot read " + file.getName(), e);
      }
    }
    return versions;
  }
}
