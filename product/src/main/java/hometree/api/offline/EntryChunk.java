package hometree.api.offline;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.api.endpoint.EntryWriter;
import hometree.http.Json;
import hometree.model.Body;
import hometree.model.Id;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.TreeWalker;
import hometree.tree.TreeWalker.Header;
import hometree.tree.column.SearchFolding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Consecutive entries of consecutive listings. Its JSON has one array per member of the entries,
 * which compresses well; {@code web/offline/chunks.js} reads it.
 */
final class EntryChunk {
  /** The entries from index {@code start} are those of a listing from {@code offset}. */
  record Run(Header header, int offset, int start) {}

  private final List<Run> runs = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();

  void addEntry(Header header, int offset, Entry entry) {
    if (offset == 0 || runs.isEmpty()) {
      runs.add(new Run(header, offset, entries.size()));
    }
    entries.add(entry);
  }

  int getEntryCount() {
    return entries.size();
  }

  boolean hasCanonicalRun() {
    return runs.stream().anyMatch(run -> run.header().isCanonical());
  }

  Run getFirstRun() {
    return runs.getFirst();
  }

  /** Returns the JSON, and passes each container that it refers to to {@code addContainer}. */
  byte[] encodeJson(TreeWalker walker, Consumer<Id> addContainer) {
    return Json.encodeObject(json -> {
      Json.writeObjects(json, "runs", runs, EntryChunk::writeRun);
      Json.writeStrings(json, "names", mapEntries(Entry::name));
      writeFoldedNames(json);
      writeDictionary(json, "types", mapEntries(Entry::type), type -> type.getWireName());
      writeDictionary(json, "devices", mapEntries(Entry::device), Function.identity());
      writeIds(json, "ids", mapEntries(Entry::recordId));
      writeIds(
          json,
          "revisions",
          mapEntries(entry -> entry.revision().equals(entry.recordId()) ? Id.NONE : entry.revision()));
      writeIds(json, "containers", listContainers(walker, addContainer));
      writeNumbers(json, "sizes", Entry::size);
      writeNumbers(json, "copy_counts", Entry::copyCount);
      writeDeltas(json, "modified", entries.stream().mapToLong(EntryChunk::getModifiedSeconds).toArray());
      writeNumbers(
          json,
          "taken_offsets",
          entry -> entry.takenSeconds() == Body.NO_DATE ? 0 : entry.takenSeconds() - getModifiedSeconds(entry));
      writeDetails(json, walker);
    });
  }

  private static long getModifiedSeconds(Entry entry) {
    return Math.floorDiv(entry.modifiedMillis(), 1000);
  }

  private <T> List<T> mapEntries(Function<Entry, T> function) {
    return entries.stream().map(function).toList();
  }

  private List<Id> listContainers(TreeWalker walker, Consumer<Id> addContainer) {
    List<Id> ids = new ArrayList<>();
    int runIndex = 0;
    for (Entry entry : entries) {
      if (runIndex + 1 < runs.size() && runs.get(runIndex + 1).start() == ids.size()) {
        runIndex++;
      }
      if (runs.get(runIndex).header().isCanonical() || !walker.isDiskEntry(entry)) {
        ids.add(Id.NONE);
      } else {
        ids.add(walker.getContainerId(entry));
        addContainer.accept(ids.getLast());
      }
    }
    return ids;
  }

  private static void writeRun(JsonGenerator json, Run run) throws IOException {
    json.writeStringField("path", run.header().path());
    json.writeNumberField("total_count", run.header().totalCount());
    json.writeNumberField("directory_count", run.header().directoryCount());
    json.writeBooleanField("canonical", run.header().isCanonical());
    json.writeNumberField("offset", run.offset());
  }

  /** Writes, by index, the search forms that are not simply the name in lower case. */
  private void writeFoldedNames(JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("folded_names");
    for (int index = 0; index < entries.size(); index++) {
      String name = entries.get(index).name();
      String folded = SearchFolding.foldText(name);
      if (!folded.equals(name.toLowerCase(Locale.ROOT))) {
        json.writeStringField(Integer.toString(index), folded);
      }
    }
    json.writeEndObject();
  }

  /** Writes, by index, the details of annotated entries and of those that are not on a disk. */
  private void writeDetails(JsonGenerator json, TreeWalker walker) throws IOException {
    json.writeObjectFieldStart("details");
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      EntryDetails details = walker.findAnnotations(entry);
      if (details != null) {
        json.writeObjectFieldStart(Integer.toString(index));
        EntryWriter.writeAnnotations(json, details);
        json.writeEndObject();
      } else if (entry.recordId().isNone()) {
        json.writeObjectFieldStart(Integer.toString(index));
        json.writeStringField("id", entry.id());
        Json.writeStrings(json, "history", List.of());
        json.writeEndObject();
      }
    }
    json.writeEndObject();
  }

  private void writeNumbers(JsonGenerator json, String name, ToLongFunction<Entry> getValue)
      throws IOException {
    json.writeFieldName(name);
    json.writeArray(entries.stream().mapToLong(getValue).toArray(), 0, entries.size());
  }

  private static void writeIds(JsonGenerator json, String name, List<Id> ids) throws IOException {
    json.writeObjectFieldStart(name);
    writeDictionary(json, "streams", ids.stream().map(Id::stream).toList(), HexFormat.of()::toHexDigits);
    writeDeltas(json, "sequences", ids.stream().mapToLong(Id::sequence).toArray());
    json.writeEndObject();
  }

  private static void writeDeltas(JsonGenerator json, String name, long[] values) throws IOException {
    json.writeArrayFieldStart(name);
    for (int index = 0; index < values.length; index++) {
      json.writeNumber(values[index] - (index == 0 ? 0 : values[index - 1]));
    }
    json.writeEndArray();
  }

  private static <T> void writeDictionary(
      JsonGenerator json, String name, List<T> values, Function<T, String> formatValue)
      throws IOException {
    Map<T, Integer> indexes = new LinkedHashMap<>();
    json.writeObjectFieldStart(name);
    json.writeArrayFieldStart("indexes");
    for (T value : values) {
      json.writeNumber(indexes.computeIfAbsent(value, _ -> indexes.size()));
    }
    json.writeEndArray();
    Json.writeStrings(json, "values", indexes.keySet().stream().map(formatValue).toList());
    json.writeEndObject();
  }
}
