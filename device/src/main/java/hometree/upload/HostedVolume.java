package hometree.upload;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import hometree.upload.FileCommitter.PendingFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;

/** Carries out the operations on one managed volume of this device. Thread-safe. */
final class HostedVolume {
  private record Request(Uploader uploader, Requester requester) {}

  private final HostContext host;
  private final FormerSpellings formerSpellings = new FormerSpellings();

  /** Held from a change of names until it is recorded, so that the records show every upload. */
  private final Lock lock = new ReentrantLock(/* fair= */ true);

  private final RequestOrder order = new RequestOrder();
  private final Versions versions;
  private final Quotas quotas;
  private final FileCommitter committer;
  private final FileReceiver receiver;

  HostedVolume(HostContext host) {
    this.host = host;
    versions = new Versions(host.disk());
    quotas = new Quotas(host, versions);
    committer = new FileCommitter(host, versions, lock);
    receiver = new FileReceiver(host, quotas);
  }

  /** Throws {@link IOException} only if {@code body} fails. */
  Reply execute(Uploader uploader, Operation operation, InputStream body, Requester requester)
      throws IOException {
    Request request = new Request(uploader, requester);
    return switch (operation) {
      case Operation.Offer offer -> {
        order.awaitChanges(List.of(offer.directory()));
        yield new KnownContent(host, quotas, receiver, uploader, offer).answerOffer(committer);
      }
      case Operation.Write write -> {
        UploadPaths.requireWritable(uploader, write.file().path());
        Id directoryId = findDirectoryId(uploader);
        yield receiver.receiveFile(
            uploader,
            write,
            body,
            (file, content) -> {
              requireDirectory(uploader, directoryId);
              return commitFile(request, write, file, content);
            });
      }
      case Operation.CreateDirectory creation -> {
        UploadPaths.requireWritable(uploader, creation.path());
        order.awaitChanges(List.of(creation.path()));
        yield editEntries(
            new Request(uploader, Requester.ALWAYS), editor -> editor.createDirectory(creation));
      }
      case Operation.Move move ->
          transferEntry(request, move.source(), move.path(), editor -> editor.moveEntry(move));
      case Operation.Copy copy ->
          transferEntry(request, copy.source(), copy.path(), editor -> editor.copyEntry(copy));
      case Operation.Delete deletion -> {
        UploadPaths.requireWritable(uploader, deletion.path());
        yield editInOrder(
            request,
            deletion.path(),
            editor -> {
              formerSpellings.requireDeletable(
                  host.readRecords(), deletion.path(), deletion.requestedPath());
              return editor.deleteEntry(deletion);
            });
      }
      case Operation.ListVersions query ->
          new Reply(
              List.of(),
              List.of(),
              versions.listVersions(
                  query.path(),
                  query.offset(),
                  query.limit(),
                  directory -> createVersionFilter(requester, directory)));
      case Operation.RestoreVersion restoration ->
          editInOrder(
              request,
              restoration.path(),
              editor -> restoreVersion(editor, restoration, requester));
      case Operation.DeleteVersion deletion ->
          editInOrder(
              request,
              deletion.path(),
              _ -> {
                versions.requireFiles(deletion.version(), deletion.path());
                versions.deleteVersion(deletion.version(), deletion.path());
                return Reply.EMPTY;
              });
    };
  }

  /** A deleted directory has taken its unlisted files along, which only the host may name. */
  private Predicate<VolumePath> createVersionFilter(Requester requester, VolumePath directory) {
    return requester.isForwarded()
        ? host.volumes().createDisplacedFileFilter(host.volume(), directory)
        : _ -> true;
  }

  /** Restores every file, and reports those that {@code requester} may know of. */
  private Reply restoreVersion(
      EntryEditor editor, Operation.RestoreVersion restoration, Requester requester) {
    if (!requester.isForwarded()) {
      return editor.restoreVersion(restoration);
    }
    versions.requireFiles(
        restoration.version(),
        restoration.path(),
        directory -> createVersionFilter(requester, directory));
    Reply reply = editor.restoreVersion(restoration);
    return Reply.ofOutcomes(
        reply.outcomes().stream().filter(outcome -> !host.isFileIgnored(outcome.path())).toList(),
        reply.revisions());
  }

  void expireState() {
    versions.clearUsage();
    receiver.expireTransfers();
  }

  private Id findDirectoryId(Uploader uploader) {
    return host.readRecords().findId(uploader.directory());
  }

  /** The commit would otherwise create the former path again, outside the client's grant. */
  private void requireDirectory(Uploader uploader, Id expectedId) {
    if (!uploader.directory().isRoot()
        && (!findDirectoryId(uploader).equals(expectedId)
            || host.disk().readAttributes(uploader.directory()) == null)) {
      throw new HometreeException(
          ErrorCode.EDIT_CONFLICT,
          "the upload directory \"%s\" was moved during the upload; send the file again"
              .formatted(uploader.directory()));
    }
  }

  private Reply commitFile(
      Request request, Operation.Write write, FileOffer file, Transfer content) {
    if (write.onConflict() == Operation.OnConflict.ADD_SUFFIX) {
      order.awaitChanges(List.of(file.path().getParent()));
      return committer.commitFile(PendingFile.ofAddition(file, content));
    }
    PendingFile replacement =
        new PendingFile(
            file,
            content,
            write.onConflict(),
            write.requiredVersion(),
            request.requester(),
            new CompletableFuture<>());
    return order.runChange(
        List.of(findChangedTop(file.path())),
        request.requester(),
        () -> adoptSpelling(request, committer.commitFile(replacement), file.path()));
  }

  private Reply transferEntry(
      Request request, VolumePath source, VolumePath target, Function<EntryEditor, Reply> edit) {
    UploadPaths.requireWritable(request.uploader(), source);
    UploadPaths.requireWritable(request.uploader(), target);
    return order.runChange(
        List.of(source, findChangedTop(target)),
        request.requester(),
        () -> adoptSpelling(request, editEntries(request, edit), target));
  }

  private Reply editInOrder(Request request, VolumePath path, Function<EntryEditor, Reply> edit) {
    return order.runChange(List.of(path), request.requester(), () -> editEntries(request, edit));
  }

  private VolumePath findChangedTop(VolumePath target) {
    return new Spellings(host, host.readRecords()).findFirstDifference(target);
  }

  /**
   * Renames the stored entry of {@code reply} and its parents to the spelling {@code requested}. A
   * sync program would otherwise delete the entry, as one that its source no longer has.
   */
  private Reply adoptSpelling(Request request, Reply reply, VolumePath requested) {
    VolumePath stored = reply.outcomes().getFirst().path();
    formerSpellings.recordWrite(stored, requested);
    List<Id> revisions = new ArrayList<>(reply.revisions());
    VolumePath parent = VolumePath.ROOT;
    for (int index = 0; index < requested.getNames().size(); index++) {
      VolumePath from = parent.resolve(stored.getNames().get(index));
      VolumePath to = parent.resolve(requested.getNames().get(index));
      boolean isRenamed = !from.equals(to) && request.uploader().containsPath(from);
      if (isRenamed) {
        Request completion = new Request(request.uploader(), Requester.ALWAYS);
        revisions.addAll(
            editEntries(completion, editor -> editor.respellEntry(from, to)).revisions());
      }
      parent = isRenamed ? to : from;
    }
    return Reply.ofOutcomes(reply.outcomes(), revisions);
  }

  private Reply editEntries(Request request, Function<EntryEditor, Reply> edit) {
    lock.lock();
    try {
      return edit.apply(
          new EntryEditor(host, versions, quotas, request.uploader(), request.requester()));
    } finally {
      lock.unlock();
    }
  }
}
