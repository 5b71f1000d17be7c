package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Acknowledgement;
import hometree.harness.checker.history.Event.Attempt;
import hometree.harness.checker.history.WriteId;
import hometree.harness.checker.history.WriteKind;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import hometree.harness.client.Edit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes one device's writes, one at a time, so that their order is known. */
final class WriteClient {
  private static final Map<WriteKind, WriteKind> ADDITIONS =
      Map.of(
          WriteKind.REMOVE_TAG,
          WriteKind.ADD_TAG,
          WriteKind.DELETE_FOLDER,
          WriteKind.CREATE_FOLDER,
          WriteKind.REMOVE_LINK,
          WriteKind.ADD_LINK,
          WriteKind.DELETE_FILE,
          WriteKind.CREATE_FILE,
          WriteKind.MOVE_FILE,
          WriteKind.CREATE_FILE);
  private static final List<WriteKind> WEIGHTED_KINDS =
      Stream.of(
              List.of(WriteKind.values()),
              Collections.nCopies(6, WriteKind.ADD_TAG),
              List.of(
                  WriteKind.CREATE_FOLDER,
                  WriteKind.ADD_LINK,
                  WriteKind.CREATE_FILE,
                  WriteKind.CREATE_FILE,
                  WriteKind.SET_NOTE))
          .flatMap(List::stream)
          .toList();
  private static final Set<String> SCANNED_STATES = Set.of("idle", "scanning", "reading_dates");

  private final CheckedDevice device;
  private final Random random;
  private final long loadStartMicros;
  private final Consumer<Session> sessionConsumer;
  private final Map<Integer, Integer> noteWriteCounts = new HashMap<>();

  /** Acknowledged additions of the current incarnation that no write has tried to remove. */
  private final List<Attempt> removableMarks = new ArrayList<>();

  private int nextIndex;

  /** Continues after {@code earlierAttempts}, and passes each acknowledgement's session on. */
  WriteClient(
      CheckedDevice device,
      long loadStartMicros,
      List<Attempt> earlierAttempts,
      Consumer<Session> sessionConsumer) {
    this.device = device;
    this.loadStartMicros = loadStartMicros;
    this.sessionConsumer = sessionConsumer;
    nextIndex = earlierAttempts.size();
    random = device.plan.createRandom(device.index, "write" + nextIndex);
    earlierAttempts.stream()
        .filter(attempt -> attempt.kind() == WriteKind.SET_NOTE)
        .forEach(attempt -> noteWriteCounts.merge(attempt.target(), 1, Integer::sum));
  }

  /** Returns whether the write was acknowledged. */
  boolean makeNextWrite() {
    if (nextIndex == device.plan.getMaxWriteCount()) {
      return false;
    }
    device.incarnationLock.lock();
    try {
      removableMarks.removeIf(mark -> mark.incarnation() != device.getIncarnation());
      WriteKind kind = WEIGHTED_KINDS.get(random.nextInt(WEIGHTED_KINDS.size()));
      return kind == WriteKind.SET_NOTE ? writeNote() : writeMark(kind);
    } finally {
      device.incarnationLock.unlock();
    }
  }

  private boolean writeMark(WriteKind kind) {
    int target = nextIndex;
    WriteKind addition = ADDITIONS.get(kind);
    if (addition != null) {
      List<Attempt> candidates =
          removableMarks.stream().filter(mark -> mark.kind() == addition).toList();
      if (candidates.isEmpty()) {
        return writeMark(addition);
      }
      Attempt mark = candidates.get(random.nextInt(candidates.size()));
      target = mark.target();
      if (kind.removesMark()) {
        removableMarks.remove(mark);
      }
    }
    Attempt attempt = recordAttempt(kind, target, "");
    WriteId mark = new WriteId(device.index, target);
    if (kind.changesDisk()) {
      changeDisk(kind, mark);
    }
    return sendWrite(attempt, () -> sendMarkRequest(kind, mark));
  }

  /** The write is conditional, so the one value that it may supersede is known. */
  private boolean writeNote() {
    long elapsedSeconds = (Event.getCurrentMicros() - loadStartMicros) / 1_000_000;
    int note = Math.clamp(elapsedSeconds / 2, 0, device.plan.getNoteCount() - 1);
    if (noteWriteCounts.merge(note, 1, Integer::sum) > device.plan.getNoteWritesPerDevice()) {
      return writeMark(WriteKind.ADD_TAG);
    }
    String id = device.getSlotId(Plan.formatNoteName(note));
    JsonNode details = device.tryRequests("stat", false, () -> device.getClient().statId(id));
    if (details == null) {
      return false;
    }
    Attempt attempt =
        recordAttempt(WriteKind.SET_NOTE, note, details.at("/attributes/note").asText());
    Object edit =
        Map.of(
            "id",
            id,
            "set",
            Map.of("note", attempt.id().toString()),
            "base_revisions",
            Map.of("note", details.at("/attribute_revisions/note").asText()));
    return sendWrite(attempt, () -> sendEdit(edit));
  }

  private Attempt recordAttempt(WriteKind kind, int target, String supersededNote) {
    Attempt attempt =
        new Attempt(
            new WriteId(device.index, nextIndex++),
            device.getIncarnation(),
            kind,
            target,
            supersededNote,
            Event.getCurrentMicros());
    device.recorder.recordEvent(attempt);
    return attempt;
  }

  private boolean sendWrite(Attempt attempt, Supplier<ApiResponse> request) {
    ApiResponse response =
        device.tryRequests(attempt.kind().name(), false, () -> request.get().requireSuccess());
    // A device that has just joined again answers a rescan before it has its volume back.
    if (response == null || (attempt.kind().changesDisk() && !isVolumeScanned(response))) {
      return false;
    }
    device.recorder.recordEvent(new Acknowledgement(attempt.id(), Event.getCurrentMicros()));
    sessionConsumer.accept(new Session(attempt.id().toString(), CheckedDevice.getToken(response)));
    if (attempt.kind().addsMark()) {
      removableMarks.add(attempt);
    }
    return true;
  }

  private static boolean isVolumeScanned(ApiResponse rescan) {
    for (JsonNode volume : rescan.parseJson().path("volumes")) {
      if (volume.path("name").asText().equals(Plan.VOLUME_NAME)) {
        return SCANNED_STATES.contains(volume.path("state").asText());
      }
    }
    return false;
  }

  private void changeDisk(WriteKind kind, WriteId mark) {
    try {
      switch (kind) {
        case CREATE_FILE -> device.volume.createMark(mark);
        case DELETE_FILE -> device.volume.deleteMark(mark);
        case MOVE_FILE -> device.volume.moveMark(mark);
        case RENAME_DIRECTORY -> device.volume.renameMarkDirectory(mark.index());
        default -> throw new IllegalArgumentException(kind + " changes no disk");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ApiResponse sendMarkRequest(WriteKind kind, WriteId mark) {
    ApiClient client = device.getClient();
    String slot = device.getSlotId(Plan.formatSlotName(mark));
    String folder = "/v1/folders?path=" + Plan.LOG_FOLDER + "/" + mark;
    Object link = Map.of("folder", Plan.LOG_FOLDER, "ids", List.of(slot));
    String volumeFilter = device.plan.syntheticFileCount() > 0 ? "?volume=" + Plan.VOLUME_NAME : "";
    return switch (kind) {
      case ADD_TAG ->
          sendEdit(
              new Edit(slot, Map.of("note", generatePadding()), List.of(Plan.LOG_TAG), List.of()));
      case REMOVE_TAG -> sendEdit(Edit.removeTag(slot, Plan.LOG_TAG));
      case CREATE_FOLDER -> client.sendRequest("PUT", folder, Map.of("rule", ""));
      case DELETE_FOLDER -> client.sendRequest("DELETE", folder, null);
      case ADD_LINK -> client.sendRequest("POST", "/v1/folders/link", link);
      case REMOVE_LINK -> client.sendRequest("POST", "/v1/folders/unlink", link);
      default -> client.sendRequest("POST", "/v1/volumes/rescan" + volumeFilter, null);
    };
  }

  private ApiResponse sendEdit(Object edit) {
    return device.getClient().sendRequest("POST", "/v1/edits", Map.of("edits", List.of(edit)));
  }

  private String generatePadding() {
    byte[] bytes = new byte[device.plan.noteBytes()];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
