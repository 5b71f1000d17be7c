package hometree.harness.workload;

/** What the rounds of churn of a {@link VolumeSpec} consist of. */
public enum ChurnKind {
  /** Creations, edits, moves and deletions of files. */
  MIXED,
  /** Deletions of up to nine tenths of the files. */
  DELETIONS,
  /** Renames of up to all directories. */
  DIRECTORY_RENAMES
}
