package hometree.harness.simulation;

import hometree.model.RecordType;
import hometree.platform.disk.InodeAttributes;
import hometree.scan.disk.FileStatus;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A file or directory of a {@link SimulatedFileSystem}. */
final class SimulatedInode {
  final long number;
  final long birthNanos;
  final boolean isDirectory;
  final NavigableMap<String, SimulatedInode> children = new TreeMap<>();
  private final int generation;
  byte[] bytes = new byte[0];
  long modifiedNanos;
  long changedNanos;
  int linkCount;

  SimulatedInode(
      long number, long nowNanos, boolean hasBirthTime, boolean isDirectory, int generation) {
    this.generation = generation;
    this.number = number;
    this.birthNanos = hasBirthTime ? nowNanos : 0;
    this.isDirectory = isDirectory;
    markModified(nowNanos);
  }

  void markModified(long nowNanos) {
    modifiedNanos = nowNanos;
    changedNanos = nowNanos;
  }

  long getModifiedMillis() {
    return modifiedNanos / 1_000_000;
  }

  FileStatus toStatus() {
    return new InodeAttributes(
            isDirectory ? RecordType.DIRECTORY : RecordType.FILE,
            bytes.length,
            getModifiedMillis(),
            modifiedNanos,
            changedNanos / 1_000_000,
            changedNanos,
            birthNanos,
            number,
            0,
            true,
            false)
        .toStatus()
        .withGeneration(generation);
  }
}
