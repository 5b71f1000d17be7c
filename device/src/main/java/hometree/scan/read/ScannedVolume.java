package hometree.scan.read;

import hometree.model.Id;
import hometree.runtime.DiskQueue;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.read.LocalFiles.UnverifiedFile;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.Attachment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What readers need of the scanner of one volume. Thread-safe. */
public interface ScannedVolume {
  Attachment getAttachment();

  /** Returns a file system whose calls time out if the disk blocks. */
  VolumeFileSystem getFileSystem();

  /** Returns the queue of {@link #getFileSystem}. One task for several calls saves hand-offs. */
  DiskQueue getDiskQueue();

  BaselineTable getBaselines();

  boolean isRootOnMount(long mountId);

  VolumeStatus.State getState();

  VolumeStatus getStatus();

  boolean isFullyWatched();

  /** Returns why the volume is not being scanned, or null. */
  @Nullable String getMessage();

  /** Returns whether a read should be tried; it resumes the scan of a volume just restored. */
  boolean isAvailable();

  /** Throws {@link hometree.scan.status.ScanStoppedException} while the replica is recovering. */
  void requireRecovered();

  /** Returns whether {@code file} is ignored, although no pass has deleted its record yet. */
  boolean isFileExcluded(VolumePath file) throws IOException;

  /** Returns whether a write to {@code file} was notified that its baseline does not show yet. */
  boolean hasUnstampedWrite(VolumePath file);

  /**
   * Records what the disk has at the path of {@code file}, with a new content version unless the
   * baseline proves the bytes unchanged. Returns whether that was done.
   */
  CompletableFuture<Boolean> refreshFile(Id file);

  /** See {@link hometree.scan.read.LocalFiles#confirmVersions}. */
  CompletableFuture<Boolean> confirmVersions(List<UnverifiedFile> files);

  /** As {@link #refreshFile}, but replaces {@code contentVersion} whatever the baseline says. */
  CompletableFuture<Boolean> rejectVersion(Id file, Id contentVersion);

  /** See {@link hometree.scan.read.LocalFiles#renewVersions}. */
  CompletableFuture<Boolean> renewVersions(List<Id> files);
}
