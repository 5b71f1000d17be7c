package hometree.upload;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/**
 * Receives the files of one volume, and keeps interrupted uploads until they resume or expire. They
 * are lost with the process, since nothing has acknowledged them. Thread-safe.
 */
final class FileReceiver {
  private static final Duration RESUMPTION_TIMEOUT = Duration.ofDays(1);
  private static final int MAX_INTERRUPTED_COUNT = 256;

  /** The digest that ends a resumed upload proves that its parts are of one file. */
  private record Key(VolumePath uploadDirectory, VolumePath path, long size) {
    Key(Uploader uploader, FileOffer file) {
      this(uploader.directory(), file.path(), file.size());
    }
  }

  private final HostContext host;
  private final Quotas quotas;
  private final Map<Key, Transfer> resumableTransfers = new ConcurrentHashMap<>();

  FileReceiver(HostContext host, Quotas quotas) {
    this.host = host;
    this.quotas = quotas;
  }

  /** Returns the offset at which an upload of {@code file} can resume, or 0. */
  long getReceivedBytes(Uploader uploader, FileOffer file) {
    Transfer transfer = resumableTransfers.get(new Key(uploader, file));
    return transfer == null ? 0 : transfer.getReceivedBytes();
  }

  /**
   * Passes the complete file, with its size and digest, to {@code commit}. Throws {@link
   * IOException} only if {@code body} fails.
   */
  Reply receiveFile(
      Uploader uploader,
      Operation.Write write,
      InputStream body,
      BiFunction<FileOffer, Transfer, Reply> commit)
      throws IOException {
    FileOffer offer = write.file();
    host.requireListed(offer.path());
    if (write.onConflict() != Operation.OnConflict.ADD_SUFFIX) {
      requireParent(offer.path());
    }
    Key key = new Key(uploader, offer);
    Transfer transfer = openTransfer(uploader, write, key);
    boolean isKept = false;
    try {
      boolean isComplete;
      try {
        isComplete = transfer.receiveBody(body, Math.max(0, write.offset()));
      } catch (IOException | HometreeException e) {
        // After a conflict the transfer belongs to another request.
        isKept =
            e instanceof HometreeException refusal
                ? refusal.getCode() == ErrorCode.EDIT_CONFLICT && write.offset() >= 0
                : transfer.equals(resumableTransfers.get(key));
        throw e;
      }
      if (!isComplete && write.offset() == Operation.Write.WHOLE_FILE) {
        throw Transfer.createLengthFailure(
            offer.size(), Long.toString(transfer.getReceivedBytes()));
      }
      if (!isComplete) {
        isKept = transfer.equals(resumableTransfers.get(key));
        long offset = isKept ? transfer.getReceivedBytes() : 0;
        return Reply.ofOutcomes(
            List.of(Outcome.ofPending(Outcome.Status.INCOMPLETE, offer.path(), offset)), List.of());
      }
      resumableTransfers.remove(key, transfer);
      return commit.apply(finishTransfer(write, transfer), transfer);
    } finally {
      if (!isKept) {
        resumableTransfers.remove(key, transfer);
        transfer.close();
      }
    }
  }

  /** Discards the interrupted uploads that are too old or too many. */
  void expireTransfers() {
    long nowNanos = System.nanoTime();
    record Idle(Key key, Transfer transfer, long ageNanos) {}
    List<Idle> oldestFirst =
        resumableTransfers.entrySet().stream()
            .filter(entry -> !entry.getValue().isReceiving())
            .map(entry ->
                new Idle(
                    entry.getKey(),
                    entry.getValue(),
                    nowNanos - entry.getValue().getLastUseNanos()))
            .sorted(Comparator.comparingLong(Idle::ageNanos).reversed())
            .toList();
    for (Idle idle : oldestFirst) {
      if ((idle.ageNanos() > RESUMPTION_TIMEOUT.toNanos()
              || resumableTransfers.size() > MAX_INTERRUPTED_COUNT)
          && resumableTransfers.remove(idle.key(), idle.transfer())) {
        idle.transfer().close();
      }
    }
  }

  private Transfer openTransfer(Uploader uploader, Operation.Write write, Key key) {
    Transfer interrupted = resumableTransfers.get(key);
    if (write.offset() > 0) {
      if (interrupted == null) {
        throw Transfer.createOffsetFailure(write.offset(), 0);
      }
      return interrupted;
    }
    if (interrupted != null
        && !interrupted.isReceiving()
        && resumableTransfers.remove(key, interrupted)) {
      interrupted.close();
    }
    Transfer transfer =
        Transfer.start(host, quotas, uploader, write.file().path(), write.file().size());
    if (write.offset() == 0) {
      expireTransfers();
      // A second upload of this name and size at the same time is not resumable.
      resumableTransfers.putIfAbsent(key, transfer);
    }
    return transfer;
  }

  /** Refuses early what the commit would refuse. Another request may be renaming the parent. */
  private void requireParent(VolumePath path) {
    VolumePath listed = new Spellings(host, host.readRecords()).resolvePath(path);
    if (listed.getParent().equals(path.getParent())) {
      host.requireParent(path);
    }
  }

  private FileOffer finishTransfer(Operation.Write write, Transfer transfer) {
    if (write.offset() > 0 && write.file().sha256() == null) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "the last part of a resumed upload needs the file's SHA-256; nothing was stored");
    }
    return transfer.finishFile(write.file());
  }
}
