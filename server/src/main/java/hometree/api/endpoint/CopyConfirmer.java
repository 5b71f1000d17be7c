package hometree.api.endpoint;

import hometree.content.CopyChecks;
import hometree.content.DerivedData;
import hometree.content.cache.ContentKey;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.node.Node;
import hometree.replica.Futures;
import hometree.runtime.SystemTaskRunner;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.copies.BackupCopies;
import hometree.tree.copies.Fingerprint;
import hometree.tree.copies.VanishedFiles;
import hometree.tree.report.Copies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Has the reachable devices check the copies and backups that a report is about to name. */
final class CopyConfirmer {
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** One copy on {@code volume}. {@code isRecorded} tests whether a snapshot still counts it. */
  private record Claim(
      Id volume, String name, BooleanSupplier isRefuted, Predicate<ReplicaSnapshot> isRecorded) {}

  private final Node node;
  private final CopyChecks checks;

  CopyConfirmer(Node node) {
    this.node = node;
    checks = node.getContentService().getCopyChecks();
  }

  /**
   * Returns once this device's records agree with the reachable disks about the copies of {@code
   * file}. Fails if a record that a disk has refuted is not replaced in time.
   */
  void confirmCopies(TreeView view, Entry file) {
    List<Claim> claims = new ArrayList<>();
    Copies.locateFile(view, file).files().forEach(copy -> claims.add(describeCopy(view, copy)));
    findBackups(view, file).forEach((volume, key) -> claims.add(describeBackup(view, volume, key)));
    if (claims.size() < 2
        && view.getCopyGroups().isOnActiveDevice(findRow(view.getSnapshot(), file.recordId()))) {
      return;
    }
    Queue<Claim> refuted = new ConcurrentLinkedQueue<>();
    Futures.awaitResult(
        CompletableFuture.allOf(
            claims.stream().collect(Collectors.groupingBy(Claim::volume)).values().stream()
                .map(volumeClaims ->
                    CompletableFuture.runAsync(
                        () ->
                            volumeClaims.stream()
                                .filter(claim -> claim.isRefuted().getAsBoolean())
                                .forEach(refuted::add),
                        SystemTaskRunner.BLOCKING_EXECUTOR))
                .toArray(CompletableFuture<?>[]::new)));
    for (Claim claim : refuted) {
      if (!waitForReplication(claim.isRecorded().negate())) {
        throw new HometreeException(
            ErrorCode.REVISION_CHANGED,
            "%s has changed on its disk, and this device has no record of that yet; try again"
                .formatted(claim.name()));
      }
    }
  }

  /** Has the backup of {@code file}, or of a copy, on {@code volume} hashed and compared. */
  DerivedData verifyBackup(TreeView view, Entry file, Id volume) {
    ContentKey key = findBackups(view, file).get(volume);
    if (key == null) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, "volume %s has no backup of %s".formatted(volume, file.path()));
    }
    Claim claim = describeBackup(view, volume, key);
    try {
      byte[] digest = checks.hashBackup(volume, key);
      byte[] expected = Fingerprint.findSha256(view.getSnapshot(), key.file(), key.version());
      if (expected != null && !Arrays.equals(digest, expected)) {
        throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "it has another SHA-256");
      }
      return new DerivedData(key.version(), digest);
    } catch (HometreeException e) {
      var _ = waitForReplication(claim.isRecorded().negate());
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "cannot verify %s of %s: %s".formatted(claim.name(), file.path(), e.getMessage()),
          e);
    }
  }

  /** Returns whether this device's snapshot passes {@code hasArrived} within a short time. */
  boolean waitForReplication(Predicate<ReplicaSnapshot> hasArrived) {
    long deadline = System.nanoTime() + REPLICATION_TIMEOUT.toNanos();
    while (!hasArrived.test(node.getReplica().getSnapshot())) {
      if (deadline - System.nanoTime() <= 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  private Claim describeCopy(TreeView view, Entry copy) {
    ContentKey key = new ContentKey(copy.recordId(), copy.contentVersion(), copy.size());
    RecordKey fingerprint = new RecordKey(key.file(), Fields.FINGERPRINT);
    Revision recorded = view.getSnapshot().findWinner(fingerprint);
    return new Claim(
        copy.volume(),
        String.valueOf(copy.path()),
        () -> checks.isCopyRefuted(key),
        snapshot ->
            isListed(snapshot, key)
                && Objects.equals(snapshot.findWinner(fingerprint), recorded)
                && !VanishedFiles.hasVanished(snapshot, findRow(snapshot, key.file())));
  }

  private Claim describeBackup(TreeView view, Id volume, ContentKey key) {
    List<Revision> recorded = BackupCopies.listRecords(view.getSnapshot(), key.file(), volume);
    return new Claim(
        volume,
        "the backup on " + view.resolveId(volume.toString()).path(),
        () -> checks.isBackupRefuted(volume, key),
        snapshot ->
            isListed(snapshot, key)
                && BackupCopies.listRecords(snapshot, key.file(), volume).equals(recorded));
  }

  /** Returns, by managed volume, a member of the group of {@code file} that is backed up there. */
  private static Map<Id, ContentKey> findBackups(TreeView view, Entry file) {
    ReplicaSnapshot snapshot = view.getSnapshot();
    Map<Id, ContentKey> keys = new TreeMap<>();
    for (int member : view.getCopyGroups().getMembers(findRow(snapshot, file.recordId()))) {
      for (Id volume : BackupCopies.findCurrentVolumes(snapshot, member)) {
        keys.putIfAbsent(volume, ContentKey.of(snapshot.getTable().readWinner(member)));
      }
    }
    return keys;
  }

  private static boolean isListed(ReplicaSnapshot snapshot, ContentKey key) {
    Revision listed = snapshot.findWinner(RecordKey.ofEntity(key.file()));
    return listed != null
        && !listed.body().deleted()
        && listed.contentVersion().equals(key.version());
  }

  private static int findRow(ReplicaSnapshot snapshot, Id file) {
    return snapshot.findRow(RecordKey.ofEntity(file));
  }
}
