package hometree.tree;

import hometree.model.ErrorCode;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.replication.Replica;
import hometree.replication.Transaction;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates edits on the caller's thread and writes each call in one transaction. */
final class ReplicaEditor implements TreeEditor {
  private final Replica replica;
  private final Supplier<TreeState> getState;

  /** Makes each change of folders see the previous one, which a shared group commit would hide. */
  private final ReentrantLock folderLock = new ReentrantLock();

  ReplicaEditor(Replica replica, Supplier<TreeState> getState) {
    this.replica = replica;
    this.getState = getState;
  }

  @Override
  public void applyEdits(List<Edit> edits) {
    List<Edit> normalized = AttributeWriter.normalizeEdits(getState.get(), edits);
    write(transaction -> normalized.forEach(new AttributeWriter(transaction)::writeEdit));
  }

  @Override
  public Id putFolder(String path, String rule, List<String> groupBy) {
    Folder definition = FolderWriter.normalizeDefinition(rule, groupBy);
    return writeFolders(writer -> writer.putFolder(path, definition, true));
  }

  @Override
  public Id createFolder(String path, String rule, List<String> groupBy) {
    Folder definition = FolderWriter.normalizeDefinition(rule, groupBy);
    return writeFolders(writer -> writer.putFolder(path, definition, false));
  }

  @Override
  public Id editFolder(String path, @Nullable String rule, @Nullable List<String> groupBy) {
    Folder parts =
        FolderWriter.normalizeDefinition(
            rule == null ? "" : rule, groupBy == null ? List.of() : groupBy);
    return writeFolders(writer ->
        writer.editFolder(
            path,
            old ->
                new Folder(
                    old.name(),
                    (rule == null ? old : parts).rule(),
                    (groupBy == null ? old : parts).groupBy())));
  }

  @Override
  public void moveFolder(String path, String newPath) {
    changeFolders(writer -> writer.moveFolder(path, newPath));
  }

  @Override
  public void deleteFolder(String path) {
    changeFolders(writer -> writer.deleteFolder(path));
  }

  @Override
  public void addLinks(String folderPath, List<Id> ids) {
    List<Id> entries = resolveEntries(ids);
    changeFolders(writer -> writer.addLinks(folderPath, entries));
  }

  @Override
  public void removeLinks(String folderPath, List<Id> ids) {
    List<Id> entries = resolveEntries(ids);
    changeFolders(writer -> writer.removeLinks(folderPath, entries));
  }

  @Override
  public void resolveConflict(Id keep, List<Id> discard) {
    RecordKey key = ConflictResolver.findRecord(getState.get(), keep);
    write(transaction -> ConflictResolver.writeResolution(transaction, key, keep, discard));
  }

  private List<Id> resolveEntries(List<Id> ids) {
    if (ids.size() > MAX_EDITS) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the request names " + ids.size() + " entries: split it into at most " + MAX_EDITS);
    }
    TreeState state = getState.get();
    return ids.stream().map(id -> Identities.resolveDiskEntry(state, id)).distinct().toList();
  }

  private void write(Consumer<Transaction> action) {
    replica.write(transaction -> {
      action.accept(transaction);
      return true;
    });
  }

  private void changeFolders(Consumer<FolderWriter> action) {
    writeFolders(writer -> {
      action.accept(writer);
      return true;
    });
  }

  private <T> T writeFolders(Function<FolderWriter, T> function) {
    folderLock.lock();
    try {
      TreeState state = getState.get();
      return replica.write(transaction -> function.apply(new FolderWriter(state, transaction)));
    } finally {
      folderLock.unlock();
    }
  }
}
