package hometree.harness.checker.files;

import hometree.harness.Directories;
import hometree.harness.process.DeviceProcess;
import java.nio.file.Files;
import java.nio.file.Path;

/** The faults of one device process. Each lasts until the next one or the repair. */
final class DeviceFaults {
  enum Kind {
    NONE,
    KILL,
    FREEZE,
    CUT_OFF,
    /** Backs up the state directory, or puts back the backup if there is one. */
    RESTORE
  }

  final DeviceProcess process;
  private final Path backupDirectory;
  private Kind activeKind = Kind.NONE;

  DeviceFaults(DeviceProcess process) {
    this.process = process;
    backupDirectory = process.getHomeDirectory().resolveSibling("backup");
  }

  boolean isResponsive() {
    return activeKind != Kind.KILL && activeKind != Kind.FREEZE;
  }

  void injectFault(Kind kind) {
    repairFault();
    activeKind = kind;
    switch (kind) {
      case NONE -> {}
      case KILL -> process.kill();
      case FREEZE -> process.freeze();
      case CUT_OFF -> process.getClient().pauseSync();
      case RESTORE -> backUpOrRestore();
    }
  }

  void repairFault() {
    switch (activeKind) {
      case KILL -> process.start();
      case FREEZE -> process.unfreeze();
      case CUT_OFF -> process.getClient().resumeSync();
      default -> {}
    }
    activeKind = Kind.NONE;
  }

  void deleteBackup() {
    Directories.deleteRecursively(backupDirectory);
  }

  private void backUpOrRestore() {
    process.kill();
    if (Files.exists(backupDirectory)) {
      process.restoreState(backupDirectory);
    } else {
      process.backUpState(backupDirectory);
    }
    process.start();
  }
}
