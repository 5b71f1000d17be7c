package hometree.api.offline;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Json;
import hometree.tree.Entry;
import hometree.tree.export.ChunkPlan;
import hometree.tree.export.TreeWalker;
import hometree.tree.export.TreeWalker.Header;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Consecutive entries of consecutive listings. */
final class EntryChunk {
  /** The entries from index {@code start} are those of a listing from {@code offset}. */
  private record Run(Header header, int offset, int start) {}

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

  ChunkPlan.Boundary createBoundary(TreeWalker walker) {
    return walker.createBoundary(
        runs.getFirst().header(), runs.getFirst().offset(), entries.getFirst());
  }

  List<ExportedEntry> exportEntries(TreeWalker walker, DetailsEncoder details) {
    List<ExportedEntry> exported = new ArrayList<>(entries.size());
    int runIndex = 0;
    for (Entry entry : entries) {
      if (runIndex + 1 < runs.size() && runs.get(runIndex + 1).start() == exported.size()) {
        runIndex++;
      }
      exported.add(
          ExportedEntry.of(
              walker, runs.get(runIndex).header(), entry, details.encodeSummary(entry)));
    }
    return exported;
  }

  void writeRuns(JsonGenerator json) throws IOException {
    Json.writeObjects(
        json,
        "runs",
        runs,
        (item, run) -> {
          item.writeStringField("path", run.header().path());
          // Only a listing's first chunk has its size, so that the others survive an insertion.
          if (run.offset() == 0) {
            item.writeNumberField("count", run.header().totalCount());
            item.writeNumberField("directory_count", run.header().directoryCount());
            if (run.header().subfolderCount() > 0) {
              item.writeNumberField("subfolder_count", run.header().subfolderCount());
            }
          } else {
            item.writeNumberField("count", runs.size() > 1 ? runs.get(1).start() : entries.size());
          }
          item.writeBooleanField("canonical", run.header().isCanonical());
        });
  }
}
