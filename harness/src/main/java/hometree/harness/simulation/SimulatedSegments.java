package hometree.harness.simulation;

import hometree.harness.Counters;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.VersionVector;
import hometree.replica.Bundle;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.scan.volume.DriveBundles;
import hometree.store.log.Batch;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a drive's segments without keys, and no bundles.
 *
 * @param bundles the run's exported segments; a segment's file holds its index
 */
record SimulatedSegments(SimulatedProcess process, List<Bundle> bundles, Counters counters)
    implements DriveBundles {
  @Override
  public void importBundles(Path root) {}

  @Override
  public void updateBundle(Path root, boolean isUrgent) {}

  @Override
  public VersionVector computeCarriedVector(Path root) {
    return Futures.awaitResult(process.engine.computeHeldByAll());
  }

  @Override
  public void exportSegment(VersionVector base, List<Batch> prepared, OutputStream output)
      throws IOException {
    if (process.isCheckpointSuspended()) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE, "the only thread cannot wait for its own checkpoint");
    }
    Replica replica = process.replica;
    bundles.add(
        Bundle.export(replica, base, List.of(), replica.environment.generateId())
            .withPreparedBatches(prepared));
    new DataOutputStream(output).writeInt(bundles.size() - 1);
    counters.increment("segments written");
  }

  /**
   * An import that needs timers continues in the background, and the scanner's next check repeats
   * it.
   */
  @Override
  public List<Batch> importSegment(InputStream input) throws IOException {
    Bundle bundle = bundles.get(new DataInputStream(input).readInt());
    if (!process
        .replica
        .getSnapshot()
        .getHousehold()
        .retiredDevices()
        .contains(bundle.exporter())) {
      CompletableFuture<?> imported = process.engine.importBundle(bundle);
      if (imported.isDone()) {
        Futures.awaitResult(imported);
        counters.increment("segments imported");
        return bundle.listPreparedBatches();
      }
    }
    throw new HometreeException(
        ErrorCode.FORBIDDEN, "the exporter is retired, or the import is in progress");
  }
}
