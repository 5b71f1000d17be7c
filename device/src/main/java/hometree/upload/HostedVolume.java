package hometree.upload;

import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** Carries out the operations on one managed volume of this device. Thread-safe. */
final class HostedVolume {
  private final HostContext host;

  /** Held from a change of names until it is recorded, so that the records show every upload. */
  private final Lock lock = new ReentrantLock(/* fair= */ true);

  private final Versions versions;
  private final Quotas quotas;
  private final FileCommitter committer;
  private final FileReceiver receiver;

  HostedVolume(HostContext host) {
    this.host = host;
    versions = new Versions(host.disk());
    quotas = new Quotas(host, versions);
    committer = new FileCommitter(host, versions, lock);
    receiver = new FileReceiver(host, quotas, committer);
  }

  /** Throws {@link IOException} only if {@code body} fails. */
  Reply execute(Uploader uploader, Operation operation, InputStream body) throws IOException {
    return switch (operation) {
      case Operation.Offer offer ->
          new KnownContent(host, quotas, receiver, uploader, offer).answerOffer(committer);
      case Operation.Write write -> {
        UploadPaths.requireWritable(uploader, write.file().path());
        yield receiver.receiveFile(uploader, write, body);
      }
      case Operation.CreateDirectory creation ->
          editEntries(uploader, editor -> editor.createDirectory(creation), creation.path());
      case Operation.Move move ->
          editEntries(uploader, editor -> editor.moveEntry(move), move.source(), move.path());
      case Operation.Copy copy ->
          editEntries(uploader, editor -> editor.copyEntry(copy), copy.source(), copy.path());
      case Operation.Delete deletion ->
          editEntries(uploader, editor -> editor.deleteEntry(deletion.path()), deletion.path());
      case Operation.ListVersions query ->
          new Reply(
              List.of(),
              List.of(),
              versions.listVersions(query.path(), query.offset(), query.limit()));
      case Operation.RestoreVersion restoration ->
          editEntries(uploader, editor -> editor.restoreVersion(restoration));
      case Operation.DeleteVersion deletion ->
          editEntries(
              uploader,
              _ -> {
                versions.requireFiles(deletion.version(), deletion.path());
                versions.deleteVersion(deletion.version(), deletion.path());
                return Reply.EMPTY;
              });
    };
  }

  void expireState() {
    versions.clearUsage();
    receiver.expireTransfers();
  }

  private Reply editEntries(
      Uploader uploader, Function<EntryEditor, Reply> edit, VolumePath... changedPaths) {
    for (VolumePath path : changedPaths) {
      UploadPaths.requireWritable(uploader, path);
    }
    lock.lock();
    try {
      return edit.apply(new EntryEditor(host, versions, quotas, uploader));
    } finally {
      lock.unlock();
    }
  }
}
