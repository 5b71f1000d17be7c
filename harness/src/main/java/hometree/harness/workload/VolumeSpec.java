package hometree.harness.workload;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Everything that determines the files of a generated volume.
 *
 * @param fileCount the number of files before any churn
 * @param nowSeconds the epoch second that recent files precede
 * @param cameraOnly whether the volume holds only photos and videos, as a phone does
 * @param churnRounds the number of changes of each round of churn applied so far
 */
public record VolumeSpec(
    long seed,
    int fileCount,
    long nowSeconds,
    boolean cameraOnly,
    List<Integer> churnRounds,
    ChurnKind churnKind) {

  /** A descriptor of an earlier harness has no {@code churnKind}. */
  public VolumeSpec {
    churnKind = Objects.requireNonNullElse(churnKind, ChurnKind.MIXED);
  }

  /** Returns a volume of all file kinds whose newest files are from the last days. */
  public static VolumeSpec ofSize(long seed, int fileCount) {
    return new VolumeSpec(
        seed, fileCount, System.currentTimeMillis() / 1000, false, List.of(), ChurnKind.MIXED);
  }

  public VolumeSpec withCameraOnly() {
    return new VolumeSpec(seed, fileCount, nowSeconds, true, churnRounds, churnKind);
  }

  VolumeSpec withChurnRound(int changeCount) {
    List<Integer> rounds = Stream.concat(churnRounds.stream(), Stream.of(changeCount)).toList();
    return new VolumeSpec(seed, fileCount, nowSeconds, cameraOnly, rounds, churnKind);
  }
}
