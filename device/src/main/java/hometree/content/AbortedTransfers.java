package hometree.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.content.cache.CacheDisk;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unfinished and the recent responses. Clients such as curl and rclone request further ranges
 * without naming a version, and would splice two. Each response has an empty file from its start,
 * whose name describes it, so that it outlasts a crash. Thread-safe.
 */
public final class AbortedTransfers {
  /** A slow client notices the abort only after it has drained the sockets' buffers. */
  static final Duration RETENTION = Duration.ofMinutes(10);

  private static final int MAX_TRANSFER_COUNT = 1024;
  private static final Logger LOG = LoggerFactory.getLogger(AbortedTransfers.class);

  /**
   * A request that names no version.
   *
   * @param target the path or ID in the URL. A path can resolve to another file later
   * @param revision the revision that the response would have
   * @param endPosition the position after the last requested byte
   * @param isOpenEnded whether the range has a first position and no last one, as in a resumption
   */
  public record Request(
      String userAgent,
      String target,
      Revision revision,
      long startPosition,
      long endPosition,
      boolean hasRange,
      boolean isOpenEnded) {
    private Source getSource() {
      return new Source(
          userAgent.hashCode(),
          UUID.nameUUIDFromBytes(target.getBytes(UTF_8)).getMostSignificantBits(),
          revision.key().subject(),
          revision.contentVersion());
    }
  }

  private record Source(int userAgentHash, long targetHash, Id file, Id version) {
    boolean isOutdatedBy(Source current) {
      return userAgentHash == current.userAgentHash
          && (targetHash == current.targetHash || file.equals(current.file))
          && !version.equals(current.version);
    }
  }

  /** One response. Guarded by its table. */
  public static final class Transfer {
    private final Source source;
    private final long startPosition;

    /** Part of a request for the whole file, which unlike a player may resume at any later time. */
    private final boolean isDownload;

    private final int nonce = ThreadLocalRandom.current().nextInt();
    private String fileName = "";
    private long endPosition;
    private long updateMillis;
    private boolean isRunning;

    /** Whether the last byte was sent, which does not prove that it was received. */
    private boolean isFinished;

    /** Whether the same program has since requested another version from byte 0. */
    private boolean isSuperseded;

    /** Whether a refusal has told the same program that the version is outdated. */
    private boolean isReported;

    private Transfer(Source source, long startPosition, boolean isDownload) {
      this.source = source;
      this.startPosition = startPosition;
      this.isDownload = isDownload;
    }

    private static Transfer parseFileName(String fileName) {
      String[] parts = fileName.split("_", -1);
      Source source =
          new Source(
              Integer.parseInt(parts[0]),
              Long.parseLong(parts[1]),
              Id.parse(parts[2]),
              Id.parse(parts[3]));
      Transfer transfer =
          new Transfer(source, Long.parseLong(parts[4]), Boolean.parseBoolean(parts[5]));
      transfer.endPosition = Long.parseLong(parts[6]);
      transfer.updateMillis = Long.parseLong(parts[7]);
      transfer.isFinished = Boolean.parseBoolean(parts[8]);
      transfer.fileName = fileName;
      return transfer;
    }

    private String formatFileName() {
      return "%s_%s_%s_%s_%s_%s_%s_%s_%s_%s"
          .formatted(
              source.userAgentHash(),
              source.targetHash(),
              source.file(),
              source.version(),
              startPosition,
              isDownload,
              endPosition,
              updateMillis,
              isFinished,
              nonce);
    }

    private boolean canResumeAt(long position) {
      return !isFinished && position > startPosition && position <= endPosition;
    }

    /** A client can lose any part of a download that was sent whole, as when its disk is full. */
    private boolean hasSentBytesBefore(long position) {
      return isDownload && position > 0 && position >= startPosition && position <= endPosition;
    }

    private boolean isDownloadResumedAt(Source otherSource, long position) {
      return source.equals(otherSource) && hasSentBytesBefore(position);
    }

    private boolean mayBeResumedBy(Request request) {
      return canResumeAt(request.startPosition())
          || (!isSuperseded
              && request.isOpenEnded()
              && hasSentBytesBefore(request.startPosition()));
    }

    private boolean hasSentFirstByte() {
      return startPosition == 0 && endPosition > 0;
    }

    private boolean isRecent(long nowMillis) {
      return isRunning || Math.abs(nowMillis - updateMillis) <= RETENTION.toMillis();
    }

    private boolean isExpired(long nowMillis) {
      return (!isDownload || isSuperseded) && !isRecent(nowMillis);
    }
  }

  final CacheDisk disk = new CacheDisk();
  private final Path directory;
  private final LongSupplier wallClockMillis;

  /** Oldest first. */
  private final SequencedSet<Transfer> transfers = new LinkedHashSet<>();

  AbortedTransfers(Path directory, LongSupplier wallClockMillis) {
    this.directory = directory;
    this.wallClockMillis = wallClockMillis;
    try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
      paths
          .flatMap(AbortedTransfers::loadTransfer)
          .sorted(Comparator.comparingLong(each -> each.updateMillis))
          .forEach(transfers::add);
    } catch (IOException e) {
      LOG.warn("cannot list the unfinished downloads in {}: {}", directory, e.toString());
    }
  }

  /** Records the response to {@code request}, which must later be finished or aborted. */
  public synchronized Transfer startTransfer(Request request) {
    Source source = request.getSource();
    long position = request.startPosition();
    if (position == 0) {
      // A player opens a file with such a range, and then seeks in the version that it got.
      removeTransfers(
          each -> each.source.isOutdatedBy(source) && request.hasRange() && !each.isDownload);
      transfers.forEach(each -> each.isSuperseded |= each.source.isOutdatedBy(source));
    }
    boolean isDownload =
        !request.hasRange()
            || transfers.stream()
                .anyMatch(each ->
                    (request.isOpenEnded() || !each.isFinished)
                        && each.isDownloadResumedAt(source, position));
    Transfer transfer = new Transfer(source, position, isDownload);
    transfer.isRunning = true;
    saveTransfer(transfer, request.endPosition());
    return transfer;
  }

  /** Records that {@code transfer} was sent whole, and so the downloads that it completed. */
  public synchronized void finishTransfer(Transfer transfer, boolean isAtEndOfFile) {
    List<Transfer> finished =
        transfers.stream()
            .filter(each ->
                isAtEndOfFile
                    && !each.isRunning
                    && !each.isFinished
                    && each.isDownloadResumedAt(transfer.source, transfer.startPosition))
            .collect(Collectors.toCollection(ArrayList::new));
    finished.add(transfer);
    for (Transfer each : finished) {
      each.isRunning = false;
      each.isFinished = true;
      saveTransfer(each, each.endPosition);
    }
  }

  /** Records that the client of {@code transfer} has got no byte from {@code endPosition} on. */
  public synchronized void abortTransfer(Transfer transfer, long endPosition) {
    transfer.isRunning = false;
    saveTransfer(transfer, endPosition);
  }

  /**
   * Returns false if the client may combine the response with bytes of another version. A range
   * inside an unfinished response is refused each time, and so is an open-ended one from inside a
   * download. Any other is refused once, because it can be either the next part of a download or an
   * unrelated read.
   */
  public synchronized boolean tryAdmitRequest(Request request) {
    long nowMillis = wallClockMillis.getAsLong();
    removeTransfers(each -> each.isExpired(nowMillis));
    Source source = request.getSource();
    // A response without a byte, as of a file that a save has truncated, leaves nothing to combine.
    List<Transfer> outdated =
        transfers.stream()
            .filter(each -> each.endPosition > 0 && each.source.isOutdatedBy(source))
            .toList();
    List<Transfer> unreported =
        outdated.stream()
            .filter(each -> !each.isReported && !each.isSuperseded && each.isRecent(nowMillis))
            .toList();
    // The first part of a parallel download can be the last to arrive.
    boolean isRestart =
        request.startPosition() == 0
            && (request.endPosition() == request.revision().body().size()
                || unreported.stream().anyMatch(Transfer::hasSentFirstByte));
    if ((isRestart || unreported.isEmpty())
        && outdated.stream().noneMatch(each -> each.mayBeResumedBy(request))) {
      return true;
    }
    outdated.forEach(each -> each.isReported = true);
    return false;
  }

  private static Stream<Transfer> loadTransfer(Path path) {
    try {
      return Stream.of(Transfer.parseFileName(path.getFileName().toString()));
    } catch (HometreeException | IllegalArgumentException | IndexOutOfBoundsException e) {
      LOG.warn("ignoring {}, whose name describes no download", path);
      return Stream.empty();
    }
  }

  private void saveTransfer(Transfer transfer, long endPosition) {
    String oldFileName = transfer.fileName;
    transfer.endPosition = endPosition;
    transfer.updateMillis = wallClockMillis.getAsLong();
    transfer.fileName = transfer.formatFileName();
    transfers.addLast(transfer);
    Path path = directory.resolve(transfer.fileName);
    // A full or blocked state directory fails no read.
    if (disk.tryCall(
            () ->
                oldFileName.isEmpty()
                    ? Files.createFile(path)
                    : Files.move(directory.resolve(oldFileName), path))
        == null) {
      transfer.fileName = oldFileName;
    }
    if (transfers.size() > MAX_TRANSFER_COUNT) {
      removeTransfers(selectEvictedTransfer()::equals);
    }
  }

  /** Returns the oldest of the most frequent category, so that no category displaces another. */
  private Transfer selectEvictedTransfer() {
    record Category(int userAgentHash, boolean isDownload, boolean isFinished) {}
    Map<Category, List<Transfer>> transfersByCategory =
        transfers.stream()
            .collect(
                Collectors.groupingBy(each ->
                    new Category(each.source.userAgentHash(), each.isDownload, each.isFinished)));
    return Collections.max(transfersByCategory.values(), Comparator.comparingInt(List::size))
        .getFirst();
  }

  private void removeTransfers(Predicate<Transfer> isRemoved) {
    List<Transfer> removed = transfers.stream().filter(isRemoved).toList();
    for (Transfer transfer : removed) {
      transfers.remove(transfer);
      // A file that remains is loaded again at the next start, which at worst refuses a range.
      Path path = directory.resolve(transfer.fileName);
      if (!transfer.fileName.isEmpty()) {
        var _ = disk.tryCall(() -> Files.deleteIfExists(path));
      }
    }
  }
}
