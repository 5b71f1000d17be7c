package hometree.harness.checker.files;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.process.DeviceProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/** The faults of one device process. Each lasts until the next one or the repair. */
final class DeviceFaults {
  enum Kind {
    NONE,
    KILL,
    FREEZE,
    CUT_OFF,
    /** Flips a bit of a file name in each mapped page of the running process. */
    DAMAGE_INDEX,
    /** Backs up the state directory, or puts back the backup if there is one. */
    RESTORE
  }

  /** The time that an idle device has to find and repair damage by itself. */
  private static final Duration INDEX_REPAIR_TIMEOUT = Duration.ofSeconds(20);

  final DeviceProcess process;
  private final Path backupDirectory;
  private Kind activeKind = Kind.NONE;

  DeviceFaults(DeviceProcess process) {
    this.process = process;
    backupDirectory = process.getHomeDirectory().resolveSibling("backup");
  }

  boolean isResponsive() {
    return activeKind != Kind.KILL && activeKind != Kind.FREEZE && activeKind != Kind.DAMAGE_INDEX;
  }

  void injectFault(Kind kind) {
    repairFault();
    activeKind = kind;
    switch (kind) {
      case NONE -> {}
      case KILL -> process.kill();
      case FREEZE -> process.freeze();
      case CUT_OFF -> process.getClient().pauseSync();
      case DAMAGE_INDEX -> damageIndex();
      case RESTORE -> backUpOrRestore();
    }
  }

  void repairFault() {
    switch (activeKind) {
      case KILL -> process.start();
      case FREEZE -> process.unfreeze();
      case CUT_OFF -> process.getClient().resumeSync();
      case DAMAGE_INDEX -> Concurrency.sleep(INDEX_REPAIR_TIMEOUT);
      default -> {}
    }
    activeKind = Kind.NONE;
  }

  void deleteBackup() {
    Directories.deleteRecursively(backupDirectory);
  }

  private void damageIndex() {
    for (Path page : Directories.listChildren(process.getHomeDirectory().resolve("index"))) {
      try (FileChannel channel = FileChannel.open(page, StandardOpenOption.WRITE)) {
        int offset = Files.readString(page, StandardCharsets.ISO_8859_1).lastIndexOf("file");
        if (offset >= 0 && page.toString().endsWith(".page")) {
          channel.write(ByteBuffer.wrap(new byte[] {'f' ^ 1}), offset);
        }
      } catch (NoSuchFileException e) {
        // The process has deleted the page of a replaced table.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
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
