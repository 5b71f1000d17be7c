package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;

import hometree.harness.InvariantViolation;
import hometree.model.HometreeException;
import hometree.scan.read.LocalFiles;
import hometree.tree.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * P2, for content: all reads of one content version return the same bytes. One slow reader per
 * process keeps a local file open while programs overwrite, replace and move it.
 */
record ReadsMatchContentVersions(
    World world, SimulatedProcess process, LocalFiles files, SimulatedDisks disks) {
  private static final long MAX_DELAY_MICROS = 1500 * MILLISECOND;

  void scheduleRead() {
    scheduleStep(this::openRandomFile);
  }

  private void openRandomFile() {
    List<Entry> localFiles =
        process.indexDamage.isSuspect()
            ? List.of()
            : new TreeWalk(process.tree.getView())
                .getEntries().stream()
                    .map(Map.Entry::getValue)
                    .filter(entry -> !entry.isDirectory() && files.isAvailable(entry.volume()))
                    .toList();
    if (localFiles.isEmpty()) {
      scheduleRead();
    } else {
      Entry file = localFiles.get(world.random.nextInt(localFiles.size()));
      readWord(file, files.open(file.recordId(), file.contentVersion()), 0);
    }
  }

  private void readWord(Entry file, LocalFiles.Reader reader, long position) {
    ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);
    if (reader.read(buffer, position) == 0) {
      world.counters.increment("complete reads");
      reader.close();
      scheduleRead();
      return;
    }
    Long earlier =
        disks.servedWords.put(Map.entry(file.contentVersion(), position), buffer.getLong(0));
    if (earlier != null && earlier != buffer.getLong(0)) {
      throw new InvariantViolation(
          "ReadsMatchContentVersions",
          "two reads of %s at offset %d returned different bytes".formatted(file, position));
    }
    scheduleStep(() -> readWord(file, reader, position + Long.BYTES));
  }

  private void scheduleStep(Runnable step) {
    process.schedule(
        world.random.nextLong(MAX_DELAY_MICROS),
        () -> {
          try {
            process.runBlockingTask(step);
          } catch (RuntimeException e) {
            if (!(e instanceof HometreeException)) {
              throw e;
            }
            world.counters.increment("refused reads");
            scheduleRead();
          }
        });
  }
}
