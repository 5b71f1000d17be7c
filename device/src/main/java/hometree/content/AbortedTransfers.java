package hometree.content;

import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The responses that have not reached their end. Clients such as curl and rclone request the rest
 * without naming a version, and would splice two. Each response has an empty file from its start,
 * whose name describes it, so that it outlasts a crash. Thread-safe.
 */
public final class AbortedTransfers {
  /** A slow client notices the abort only after it has drained the sockets' buffers. */
  static final Duration RETENTION = Duration.ofMinutes(10);

  private static final int MAX_TRANSFER_COUNT = 1024;
  private static final Logger LOG = LoggerFactory.getLogger(AbortedTransfers.class);

  /** One response. Guarded by its table. */
  public static final class Transfer {
    private final int userAgentHash;
    private final Id file;
    private final Id version;
    private final long startPosition;

    /** Part of a request for the whole file, which unlike a player may resume at any later time. */
    private final boolean isDownload;

    private final int nonce = ThreadLocalRandom.current().nextInt();
    private String fileName = "";
    private long endPosition;
    private long updateMillis;
    private boolean isRunning;

    /** Whether the same program has since requested another version from byte 0. */
    private boolean isSuperseded;

    private Transfer(
        int userAgentHash, Id file, Id version, long startPosition, boolean isDownload) {
      this.userAgentHash = userAgentHash;
      this.file = file;
      this.version = version;
      this.startPosition = startPosition;
      this.isDownload = isDownload;
    }

    private static Transfer parseFileName(String fileName) {
      String[] parts = fileName.split("_", -1);
      Transfer transfer =
          new Transfer(
              Integer.parseInt(parts[0]),
              Id.parse(parts[1]),
              Id.parse(parts[2]),
              Long.parseLong(parts[3]),
              Boolean.parseBoolean(parts[4]));
      transfer.endPosition = Long.parseLong(parts[5]);
      transfer.updateMillis = Long.parseLong(parts[6]);
      transfer.fileName = fileName;
      return transfer;
    }

    private String formatFileName() {
      return "%s_%s_%s_%s_%s_%s_%s_%s"
          .formatted(
              userAgentHash,
              file,
              version,
              startPosition,
              isDownload,
              endPosition,
              updateMillis,
              nonce);
    }

    private boolean isOutdatedBy(String userAgent, Revision current) {
      return userAgentHash == userAgent.hashCode()
          && file.equals(current.key().subject())
          && !version.equals(current.contentVersion());
    }

    private boolean canResumeAt(long position) {
      return position > startPosition && position <= endPosition;
    }

    private boolean isDownloadResumedAt(int otherUserAgentHash, Id otherVersion, long position) {
      return isDownload
          && userAgentHash == otherUserAgentHash
          && version.equals(otherVersion)
          && canResumeAt(position);
    }

    private boolean isExpired(long nowMillis) {
      return !isRunning
          && (!isDownload || isSuperseded)
          && Math.abs(nowMillis - updateMillis) > RETENTION.toMillis();
    }
  }

  private final Path directory;
  private final LongSupplier wallClockMillis;

  /** Oldest first. */
  private final SequencedSet<Transfer> transfers = new LinkedHashSet<>();

  AbortedTransfers(Path directory, LongSupplier wallClockMillis) {
    this.directory = directory;
    this.wallClockMillis = wallClockMillis;
    try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
      paths.forEach(this::loadTransfer);
    } catch (IOException e) {
      LOG.warn("cannot list the unfinished downloads in {}: {}", directory, e.toString());
    }
  }

  /** Records a response for {@code revision}, which must later be finished or aborted. */
  public synchronized Transfer startTransfer(
      String userAgent, Revision revision, long startPosition, long endPosition, boolean hasRange) {
    if (startPosition == 0) {
      // A player opens a file with such a range, and then seeks in the version that it got.
      removeTransfers(
          each -> each.isOutdatedBy(userAgent, revision) && hasRange && !each.isDownload);
      transfers.forEach(each -> each.isSuperseded |= each.isOutdatedBy(userAgent, revision));
    }
    int userAgentHash = userAgent.hashCode();
    Id version = revision.contentVersion();
    boolean isDownload =
        !hasRange
            || transfers.stream()
                .anyMatch(each -> each.isDownloadResumedAt(userAgentHash, version, startPosition));
    Transfer transfer =
        new Transfer(userAgentHash, revision.key().subject(), version, startPosition, isDownload);
    transfer.isRunning = true;
    saveTransfer(transfer, endPosition);
    return transfer;
  }

  /**
   * Forgets {@code transfer}, all of whose bytes were sent, and the downloads that it completed.
   */
  public synchronized void finishTransfer(Transfer transfer, boolean isAtEndOfFile) {
    removeTransfers(each ->
        each.equals(transfer)
            || (isAtEndOfFile
                && !each.isRunning
                && each.isDownloadResumedAt(
                    transfer.userAgentHash, transfer.version, transfer.startPosition)));
  }

  /** Records that the client of {@code transfer} has got no byte from {@code endPosition} on. */
  public synchronized void abortTransfer(Transfer transfer, long endPosition) {
    transfer.isRunning = false;
    saveTransfer(transfer, endPosition);
  }

  /** Returns whether {@code position} is inside an outdated transfer to {@code userAgent}. */
  public synchronized boolean mayResumeOtherVersion(
      String userAgent, Revision current, long position) {
    removeExpiredTransfers();
    return transfers.stream()
        .anyMatch(each -> each.isOutdatedBy(userAgent, current) && each.canResumeAt(position));
  }

  private void loadTransfer(Path path) {
    try {
      transfers.add(Transfer.parseFileName(path.getFileName().toString()));
    } catch (HometreeException | IllegalArgumentException | IndexOutOfBoundsException e) {
      LOG.warn("ignoring {}, whose name describes no download", path);
    }
  }

  private void saveTransfer(Transfer transfer, long endPosition) {
    String oldFileName = transfer.fileName;
    transfer.endPosition = endPosition;
    transfer.updateMillis = wallClockMillis.getAsLong();
    transfer.fileName = transfer.formatFileName();
    transfers.addLast(transfer);
    try {
      Path path = directory.resolve(transfer.fileName);
      if (oldFileName.isEmpty()) {
        Files.createFile(path);
      } else {
        Files.move(directory.resolve(oldFileName), path);
      }
    } catch (IOException e) {
      // A full state directory fails no read.
      LOG.debug("cannot store the download {}: {}", transfer.fileName, e.toString());
    }
    if (transfers.size() > MAX_TRANSFER_COUNT) {
      removeTransfers(transfers.getFirst()::equals);
    }
  }

  private void removeExpiredTransfers() {
    long nowMillis = wallClockMillis.getAsLong();
    removeTransfers(each -> each.isExpired(nowMillis));
  }

  private void removeTransfers(Predicate<Transfer> isRemoved) {
    List<Transfer> removed = transfers.stream().filter(isRemoved).toList();
    for (Transfer transfer : removed) {
      transfers.remove(transfer);
      // A file that remains is loaded again at the next start, which at worst refuses a range.
      directory.resolve(transfer.fileName).toFile().delete();
    }
  }
}
