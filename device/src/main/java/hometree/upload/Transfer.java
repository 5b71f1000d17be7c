package hometree.upload;

import hometree.managed.StagedFile;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * The bytes that the host has received of one file, and their reservation. Only the newest request
 * may append, so one that resumes need not wait until a dead connection times out. Thread-safe.
 */
final class Transfer implements AutoCloseable {
  private static final int BUFFER_BYTES = 128 << 10;

  /** A stream of unknown length reserves this much at a time. */
  private static final long RESERVATION_STEP_BYTES = 16 << 20;

  private final StagedFile file;
  private final Quotas.Reservation reservation;
  private final long expectedSize;

  // Guarded by this.
  private int generation;
  private boolean isReceiving;
  private boolean isEnded;
  private long lastUseNanos = System.nanoTime();

  private Transfer(StagedFile file, Quotas.Reservation reservation, long expectedSize) {
    this.file = file;
    this.reservation = reservation;
    this.expectedSize = expectedSize;
  }

  /** Starts a file of {@code size}, which may be unknown, if the quota and the disk admit it. */
  static Transfer start(
      HostContext host, Quotas quotas, Uploader uploader, VolumePath path, long size) {
    Quotas.Reservation reservation = quotas.reserveEntry(uploader, path, size);
    try {
      return new Transfer(host.disk().stageFile(), reservation, size);
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
  }

  synchronized long getReceivedBytes() {
    return file.getSize();
  }

  synchronized boolean isReceiving() {
    return isReceiving;
  }

  synchronized long getLastUseNanos() {
    return lastUseNanos;
  }

  /**
   * Appends {@code body}, whose first byte is at {@code offset}, and returns whether the file is
   * complete. Bytes that have arrived before are skipped.
   */
  boolean receiveBody(InputStream body, long offset) throws IOException {
    int ownGeneration = startRequest(offset);
    try {
      byte[] buffer =
          new byte[expectedSize < 0 ? BUFFER_BYTES : Math.clamp(expectedSize, 1, BUFFER_BYTES)];
      long position = offset;
      for (int count; (count = body.readNBytes(buffer, 0, buffer.length)) > 0; position += count) {
        appendBytes(ownGeneration, ByteBuffer.wrap(buffer, 0, count), position);
      }
      return endRequest(ownGeneration);
    } finally {
      suspendFile(ownGeneration);
    }
  }

  /** Returns the complete file's {@code offer} with its size and SHA-256, which it checks. */
  synchronized FileOffer finishFile(FileOffer offer) {
    String sha256 = HexFormat.of().formatHex(file.finish(offer.modifiedMillis()));
    if (offer.sha256() != null && !offer.sha256().equals(sha256)) {
      throw new HometreeException(
          ErrorCode.DIGEST_MISMATCH,
          "the received bytes have the SHA-256 %s, not %s; nothing was stored, so send the file again"
              .formatted(sha256, offer.sha256()));
    }
    return new FileOffer(offer.path(), file.getSize(), offer.modifiedMillis(), sha256);
  }

  Quotas.Reservation getReservation() {
    return reservation;
  }

  StagedFile getFile() {
    return file;
  }

  /** Discards the bytes, unless they are committed. */
  @Override
  public synchronized void close() {
    isEnded = true;
    file.close();
    reservation.close();
  }

  static HometreeException createOffsetFailure(long offset, long receivedBytes) {
    return new HometreeException(
        ErrorCode.EDIT_CONFLICT,
        "the upload cannot continue at offset %d, because the host has %d bytes of it or another request has taken it over; offer the file again"
            .formatted(offset, receivedBytes));
  }

  static HometreeException createLengthFailure(long expectedSize, String actual) {
    return new HometreeException(
        ErrorCode.INVALID_REQUEST,
        "the upload has %s bytes, but its stated size is %d; nothing was stored"
            .formatted(actual, expectedSize));
  }

  private synchronized int startRequest(long offset) {
    if (isEnded || offset > file.getSize()) {
      throw createOffsetFailure(offset, file.getSize());
    }
    isReceiving = true;
    return ++generation;
  }

  private synchronized void appendBytes(int ownGeneration, ByteBuffer bytes, long position) {
    requireCurrent(ownGeneration, position);
    long end = position + bytes.remaining();
    if (expectedSize >= 0 && end > expectedSize) {
      throw createLengthFailure(expectedSize, "at least " + end);
    }
    reservation.growTo(end, RESERVATION_STEP_BYTES);
    if (end > file.getSize()) {
      file.write(bytes.position((int) (file.getSize() - position)));
    }
  }

  private synchronized boolean endRequest(int ownGeneration) {
    requireCurrent(ownGeneration, file.getSize());
    isEnded = expectedSize < 0 || file.getSize() == expectedSize;
    return isEnded;
  }

  private synchronized void suspendFile(int ownGeneration) {
    if (generation == ownGeneration) {
      isReceiving = false;
      lastUseNanos = System.nanoTime();
      if (!isEnded) {
        file.suspend();
      }
    }
  }

  private void requireCurrent(int ownGeneration, long position) {
    if (isEnded || generation != ownGeneration) {
      throw createOffsetFailure(position, file.getSize());
    }
  }
}
