package hometree.harness.bench.distributed;

import hometree.harness.bench.load.BacklogEdits;
import hometree.harness.workload.ChurnKind;
import java.util.Locale;

/** What a laptop changes while it is away. */
enum Backlog {
  MIXED(ChurnKind.MIXED),
  /** Tags, and a tenth of notes. */
  TAGS(ChurnKind.MIXED),
  DELETIONS(ChurnKind.DELETIONS),
  DIRECTORY_RENAMES(ChurnKind.DIRECTORY_RENAMES);

  final ChurnKind churnKind;

  Backlog(ChurnKind churnKind) {
    this.churnKind = churnKind;
  }

  /** Returns how many of {@code changeCount} changes are not on the disk. */
  int countEdits(int changeCount) {
    return switch (this) {
      case MIXED -> BacklogEdits.countEdits(changeCount);
      case TAGS -> changeCount;
      case DELETIONS, DIRECTORY_RENAMES -> 0;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
