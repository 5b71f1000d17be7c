package hometree.tree.edit;

import static hometree.index.RecordTable.NONE;

import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.tree.Delivery;
import hometree.tree.DeliveryId;
import hometree.tree.Edit;
import hometree.tree.FolderEdit;
import hometree.tree.MissingAttachment;
import hometree.tree.TreeEditor;
import hometree.tree.clutter.ClutterPattern;
import hometree.tree.clutter.ClutterSettings;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.identity.Component;
import hometree.tree.identity.ContentBinding;
import hometree.tree.identity.Detachment;
import hometree.tree.identity.Side;
import hometree.tree.listing.TreeState;
import hometree.tree.structure.FolderTree;
import hometree.tree.view.DeletedFolders;
import hometree.tree.view.Identities;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates edits on the caller's thread and writes each call in one transaction. */
public final class ReplicaEditor implements TreeEditor {
  private final Replica replica;
  private final Supplier<TreeState> getState;

  /** Makes each change of folders see the previous one, which a shared group commit would hide. */
  private final ReentrantLock folderLock;

  private final @Nullable DeliveryReceipt receipt;
  private final List<ContentBinding> bindings;

  public ReplicaEditor(Replica replica, Supplier<TreeState> getState) {
    this(replica, getState, new ReentrantLock(), null, List.of());
  }

  private ReplicaEditor(
      Replica replica,
      Supplier<TreeState> getState,
      ReentrantLock folderLock,
      @Nullable DeliveryReceipt receipt,
      List<ContentBinding> bindings) {
    this.folderLock = folderLock;
    this.bindings = bindings;
    this.receipt = receipt;
    this.replica = replica;
    this.getState = getState;
  }

  @Override
  public void applyEdits(List<Edit> edits) {
    TreeState state = getState.get();
    List<Edit> normalized = AttributeWriter.normalizeEdits(id -> resolveEntry(state, id), edits);
    write(state, transaction -> new AttributeWriter(state, transaction).writeEdits(normalized));
  }

  @Override
  public boolean deliverEdit(Delivery delivery, Consumer<TreeEditor> edit) {
    // The lock also makes a repeated delivery wait for the receipt of the first.
    folderLock.lock();
    try {
      DeliveryReceipt storedReceipt =
          new DeliveryReceipt(replica.getStore(), getState.get(), delivery);
      if (storedReceipt.isApplied()) {
        return false;
      }
      ReplicaEditor editor =
          new ReplicaEditor(replica, getState, folderLock, storedReceipt, bindings);
      edit.accept(editor);
      // A delivery that changes nothing now could change something when it is repeated.
      if (!storedReceipt.isWritten()) {
        editor.applyEdits(List.of());
      }
      return true;
    } finally {
      folderLock.unlock();
    }
  }

  @Override
  public @Nullable Id findCreatedFolder(DeliveryId delivery) {
    return DeliveryReceipt.findCreatedFolder(getState.get(), delivery);
  }

  @Override
  public <T> T editWithFolderPaths(BiFunction<TreeEditor, Function<Id, String>, T> edit) {
    folderLock.lock();
    try {
      TreeState state = getState.get();
      return edit.apply(
          new ReplicaEditor(replica, () -> state, folderLock, receipt, bindings),
          id -> getFolderPath(state, id));
    } finally {
      folderLock.unlock();
    }
  }

  @Override
  public TreeEditor withBindings(List<ContentBinding> newBindings) {
    return new ReplicaEditor(replica, getState, folderLock, receipt, newBindings);
  }

  private static String getFolderPath(TreeState state, Id id) {
    FolderTree.Node folder = state.folders.findNode(id);
    if (folder == null) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, "no virtual folder has the ID " + id + ": it may have been deleted");
    }
    return folder.getPath();
  }

  @Override
  public Id putFolder(String path, String rule, List<String> groupBy) {
    Folder definition = FolderWriter.normalizeDefinition(rule, groupBy);
    return writeFolders(writer -> writer.putFolder(path, definition, true, receipt != null));
  }

  @Override
  public Id createFolder(String path, String rule, List<String> groupBy) {
    Folder definition = FolderWriter.normalizeDefinition(rule, groupBy);
    return writeFolders(writer -> writer.putFolder(path, definition, false, receipt != null));
  }

  @Override
  public Id editFolder(String path, FolderEdit edit) {
    Folder parts =
        FolderWriter.normalizeDefinition(
            Objects.requireNonNullElse(edit.rule(), ""),
            Objects.requireNonNullElse(edit.groupBy(), List.of()));
    FolderEdit normalized =
        new FolderEdit(
            edit.rule() == null ? null : parts.rule(),
            edit.groupBy() == null ? null : parts.groupBy(),
            edit.newPath(),
            edit.baseRevisions());
    return writeFolders(writer -> writer.editFolder(path, normalized));
  }

  @Override
  public Id deleteFolder(String path) {
    return writeFolders(writer -> writer.deleteFolder(path));
  }

  @Override
  public void restoreFolder(Id id) {
    folderLock.lock();
    try {
      changeFolders(writer -> writer.restoreFolder(id));
      // That has returned to a placeholder whose live subfolders have left, so its deletion is
      // next.
      if (getState.get().folders.findNode(id) == null) {
        changeFolders(writer -> writer.restoreFolder(id));
      }
    } finally {
      folderLock.unlock();
    }
  }

  @Override
  public void addLinks(String folderPath, List<Id> ids) {
    List<Id> entries = resolveEntries(ids, false);
    changeFolders(writer -> writer.addLinks(folderPath, entries));
  }

  @Override
  public void addLinkToDeletedFolder(Id folder, Id id) {
    Id entry = resolveEntry(getState.get(), id);
    changeFolders(writer -> writer.addLinkToDeletedFolder(folder, entry));
  }

  @Override
  public void addInertLink(Id folder, Id id) {
    Id entry = resolveEntry(getState.get(), id);
    changeFolders(writer -> writer.addInertLink(folder, entry));
  }

  @Override
  public void removeLinks(String folderPath, List<Id> ids) {
    List<Id> entries = resolveEntries(ids, true);
    changeFolders(writer -> writer.removeLinks(folderPath, entries));
  }

  @Override
  public void removeLinkFromDeletedFolder(Id folder, Id id) {
    Id entry = resolveEntries(List.of(id), true).getFirst();
    TreeState state = getState.get();
    // It may have been restored since the caller's check. An ID of no folder fails here.
    if (state.folders.isLive(folder)
        || !state.folders.records.contains(state.table.findRecord(folder))) {
      removeLinks(getFolderPath(state, folder), List.of(id));
      return;
    }
    write(
        state,
        transaction -> {
          AnnotationWriter writer = new AnnotationWriter(transaction, entry);
          DeletedFolders.listDeletedTogether(state, folder)
              .forEach(record -> writer.removeValue(Fields.LINK_PREFIX + record));
        });
  }

  @Override
  public void setClutterPattern(ClutterPattern pattern, boolean isEnabled) {
    TreeState state = getState.get();
    write(
        state,
        transaction ->
            ClutterSettings.writePattern(transaction, state.snapshot, pattern, isEnabled));
  }

  @Override
  public void resolveConflict(Id keep, List<Id> discard) {
    folderLock.lock();
    try {
      TreeState state = getState.get();
      RecordKey key = ConflictResolver.findRecord(state, keep);
      write(
          state,
          transaction -> ConflictResolver.resolveConflict(state, transaction, key, keep, discard));
    } finally {
      folderLock.unlock();
    }
  }

  @Override
  public MissingAttachment.Result attachMissing(List<MissingAttachment> attachments) {
    checkCount(attachments.size(), "entries");
    TreeState state = getState.get();
    return runTransaction(
        state, transaction -> new MissingWriter(state, transaction).attachEntries(attachments));
  }

  @Override
  public void dismissMissing(List<Id> ids) {
    checkCount(ids.size(), "entries");
    TreeState state = getState.get();
    write(
        state,
        transaction ->
            ids.stream().distinct().forEach(new MissingWriter(state, transaction)::dismissEntry));
  }

  @Override
  public void detachEntry(Id id, Map<String, Side> choices, @Nullable Side defaultSide) {
    checkCount(choices.size(), "sides");
    TreeState state = getState.get();
    Id entry = Identities.resolveDiskEntry(state, id);
    write(
        state,
        transaction ->
            new Detachment(transaction.getSnapshot(), entry)
                .writeTo(transaction, choices, defaultSide));
  }

  private List<Id> resolveEntries(List<Id> ids, boolean mayBeMissing) {
    checkCount(ids.size(), "entries");
    TreeState state = getState.get();
    return ids.stream()
        .map(id ->
            mayBeMissing
                    && Identities.findDiskEntry(state, id) == NONE
                    && Component.of(state.snapshot, id).isAnnotated()
                ? id
                : resolveEntry(state, id))
        .distinct()
        .toList();
  }

  private Id resolveEntry(TreeState state, Id id) {
    return receipt != null && receipt.isMissingSubject(id)
        ? id
        : Identities.resolveDiskEntry(state, id);
  }

  private static void checkCount(int count, String noun) {
    if (count > MAX_EDITS) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the request names " + count + " " + noun + ": split it into at most " + MAX_EDITS);
    }
  }

  private <T> T runTransaction(TreeState state, Function<Transaction, T> function) {
    Function<Transaction, T> request =
        transaction -> {
          Id firstId = transaction.getNextId();
          T result = transaction.runKeepingLosers(function);
          List<Revision> revisions = transaction.listRevisionsFrom(firstId);
          ContentBinding.writeBindings(transaction, revisions, bindings);
          FolderSurvival.writeMarkers(state, transaction, revisions);
          addDeletionDependencies(state, transaction, revisions);
          return result;
        };
    return replica.write(transaction ->
        receipt == null ? request.apply(transaction) : receipt.applyEdit(transaction, request));
  }

  private static void addDeletionDependencies(
      TreeState state, Transaction transaction, List<Revision> revisions) {
    List<Id> folders =
        revisions.stream()
            .map(Revision::key)
            .filter(key -> key.field().equals(Fields.DELETED_EDITS))
            .map(RecordKey::subject)
            .toList();
    if (!folders.isEmpty()) {
      DeletionDependencies.streamRevisions(state, folders).forEach(transaction::addDependency);
    }
  }

  private void write(TreeState state, Consumer<Transaction> action) {
    runTransaction(
        state,
        transaction -> {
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
      return runTransaction(
          state, transaction -> function.apply(new FolderWriter(state, transaction)));
    } finally {
      folderLock.unlock();
    }
  }
}
