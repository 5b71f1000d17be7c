package hometree.node.bundle;

import hometree.codec.MalformedDataException;
import hometree.index.Household;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.VersionVector;
import hometree.replica.Bundle;
import hometree.replica.Replica;
import hometree.store.log.Batch;
import hometree.sync.SyncEngine;
import hometree.transport.membership.AdmissionChain;
import hometree.transport.membership.Membership;
import hometree.transport.tls.DeviceKey;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Exports and imports bundle files. Thread-safe. A bundle is held in memory once, so the operations
 * run one at a time. Refusals are {@link HometreeException}s and leave the replica unchanged.
 */
public final class BundleService {

  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final int BUFFER_BYTES = 256 << 10;

  /**
   * The outcome of an import.
   *
   * @param newChangeCount the changes of the bundle that this device lacked
   * @param requestsAll whether the exporter asks for a complete bundle in return
   * @param preparedBatches those of a drive's segment, which the import has not applied
   */
  public record ImportResult(
      DeviceId exporter,
      String exporterName,
      long newChangeCount,
      boolean requestsAll,
      List<Batch> preparedBatches) {}

  private final Replica replica;
  private final SyncEngine engine;
  private final DeviceKey key;
  private final DeviceId household;
  private final AdmissionChain admissions;
  private final Supplier<Membership> membership;
  private final Lock lock = new ReentrantLock(true);

  /**
   * By exporter: the header of its last bundle that was not encrypted for this device. A retired
   * device receives no member records, so it learns the keys of later members only from these.
   */
  private final Map<DeviceId, BundleHeader> unreadableHeaders = new ConcurrentHashMap<>();

  /** {@code membership} also covers the members whose records have not arrived yet. */
  public BundleService(
      Replica replica,
      SyncEngine engine,
      DeviceKey key,
      DeviceId household,
      AdmissionChain admissions,
      Supplier<Membership> membership) {
    this.replica = replica;
    this.engine = engine;
    this.key = key;
    this.household = household;
    this.admissions = admissions;
    this.membership = membership;
  }

  /**
   * Writes the changes that some active member has not confirmed, or with {@code includesAll} every
   * record, encrypted for the active members. Nothing is written before the changes are collected.
   */
  public void exportBundle(boolean includesAll, OutputStream output) throws IOException {
    exportBundle(includesAll, false, output);
  }

  /** Verifies the whole bundle, then applies it. Returns once it is durable and visible. */
  public ImportResult importBundle(InputStream input) throws IOException {
    return importBundle(input, false);
  }

  /**
   * With {@code acceptsRetired}, the exporter may be retired, unless the bundle enrols or retires a
   * device.
   */
  public ImportResult importBundle(InputStream input, boolean acceptsRetired) throws IOException {
    BundleReader reader = new BundleReader(new BufferedInputStream(input, BUFFER_BYTES));
    BundleHeader header = reader.readHeader();
    requireImportable(header, acceptsRetired);
    acquireLock();
    try {
      Bundle bundle = decodeBundle(header, reader.readParts(header, key));
      // The exporter may have been retired while the file was being read.
      requireImportable(header, acceptsRetired);
      ExporterPolicy.requireAcceptableChanges(bundle, membership.get(), replica.getSnapshot());
      VersionVector held = bundle.vector().intersect(replica.getSnapshot().getFullVector());
      awaitResult(engine.importBundle(bundle));
      return new ImportResult(
          bundle.exporter(),
          getRecords().getDeviceName(bundle.exporter()),
          bundle.vector().countChanges() - held.countChanges(),
          header.requestsAll(),
          bundle.listPreparedBatches());
    } finally {
      lock.unlock();
    }
  }

  boolean isRecovering() {
    return engine.isRecovering();
  }

  /** Returns whether this device holds every change of a bundle, whose exporter may be retired. */
  boolean isBundleCovered(InputStream input) throws IOException {
    BundleReader reader = new BundleReader(new BufferedInputStream(input, BUFFER_BYTES));
    BundleHeader header = reader.readHeader();
    if (!header.encryptedKeys().containsKey(replica.getDeviceId())) {
      return false;
    }
    requireImportable(header, true);
    acquireLock();
    try {
      Bundle bundle = decodeBundle(header, reader.readParts(header, key));
      return replica.getSnapshot().covers(bundle.vector());
    } finally {
      lock.unlock();
    }
  }

  /** With {@code requestsAll}, the bundle asks the hosts of a drive for complete ones in return. */
  void exportBundle(boolean includesAll, boolean requestsAll, OutputStream output)
      throws IOException {
    acquireLock();
    try {
      writeBundle(awaitResult(engine.exportBundle(includesAll)), requestsAll, output);
    } finally {
      lock.unlock();
    }
  }

  VersionVector computeHeldByAll() throws InterruptedIOException {
    return awaitResult(engine.computeHeldByAll());
  }

  /** Takes no lock, so that no scan waits for a slow download or another drive. */
  void exportSegment(VersionVector base, List<Batch> prepared, OutputStream output)
      throws IOException {
    Bundle bundle = Bundle.export(replica, base, List.of(), replica.environment.generateId());
    writeBundle(bundle.withPreparedBatches(prepared), false, output);
  }

  private void writeBundle(Bundle bundle, boolean requestsAll, OutputStream output)
      throws IOException {
    // Read after the changes, so that a device is no recipient of anything that follows its
    // retirement.
    ReplicaSnapshot snapshot = replica.getSnapshot();
    new BundleWriter(
            key,
            household,
            admissions,
            listRecipientKeys(snapshot.getHousehold()),
            requestsAll,
            bundle.encodeParts())
        .writeTo(new BufferedOutputStream(output, BUFFER_BYTES));
  }

  private List<byte[]> listRecipientKeys(Household records) {
    Membership current = membership.get();
    return Stream.concat(
            Stream.concat(Stream.of(key.getPublicKey()), streamUnlistedKeys(current)),
            records.getActiveMembers().stream()
                .filter(member -> !member.id().equals(replica.getDeviceId()))
                .filter(member -> !current.retired().contains(member.id()))
                .map(member -> Base64.getDecoder().decode(member.publicKey())))
        .toList();
  }

  /** The admission chain proves each key, so the bundle's own signature is not needed. */
  private Stream<byte[]> streamUnlistedKeys(Membership current) {
    return unreadableHeaders.values().stream()
        .filter(header -> {
          DeviceId anchor =
              header.admissions().findAnchor(household, header.getExporter(), current);
          return anchor != null
              && !anchor.equals(header.getExporter())
              && !current.retired().contains(anchor);
        })
        .map(BundleHeader::exporterKey);
  }

  private void requireImportable(BundleHeader header, boolean acceptsRetired) {
    Membership current = membership.get();
    if (!(acceptsRetired
        && header.household().equals(household)
        && current.retired().contains(header.getExporter()))) {
      ExporterPolicy.requireTrustedExporter(header, household, current, getRecords());
    }
    if (!header.encryptedKeys().containsKey(replica.getDeviceId())) {
      unreadableHeaders.put(header.getExporter(), header);
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          ("the bundle is not encrypted for this device, which device \"%s\" had retired or not"
                  + " heard of: import a bundle from here on that device, then export again")
              .formatted(getRecords().getDeviceName(header.getExporter())));
    }
    Bundle.requireSize(header.payloadBytes());
  }

  private static Bundle decodeBundle(BundleHeader header, List<byte[]> parts) {
    try {
      Bundle bundle = Bundle.decodeParts(parts);
      if (!bundle.exporter().equals(header.getExporter())) {
        throw new MalformedDataException("its signer is not its exporter");
      }
      return bundle;
    } catch (MalformedDataException e) {
      throw BundleReader.createDamageFailure(e.getMessage());
    }
  }

  private Household getRecords() {
    return replica.getSnapshot().getHousehold();
  }

  private void acquireLock() throws InterruptedIOException {
    try {
      if (!lock.tryLock(LOCK_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new HometreeException(
            ErrorCode.TOO_MANY_REQUESTS,
            "another bundle is being exported or imported: try again when it is done");
      }
    } catch (InterruptedException e) {
      throw createInterruption();
    }
  }

  private static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedIOException {
    try {
      return future.get(OPERATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "the bundle was not done after %d minutes: check \"hometree status\" and the disk"
              .formatted(OPERATION_TIMEOUT.toMinutes()),
          e);
    } catch (InterruptedException e) {
      throw createInterruption();
    } finally {
      future.cancel(false);
    }
  }

  private static InterruptedIOException createInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the bundle operation was interrupted");
  }
}
