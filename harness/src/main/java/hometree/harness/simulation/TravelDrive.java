package hometree.harness.simulation;

import hometree.harness.InvariantViolation;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.replica.Bundle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries bundles between machines, whatever the network: late, repeatedly and out of order. */
final class TravelDrive {
  private record Import(
      SimulatedProcess process,
      CompletableFuture<Void> result,
      CompletableFuture<Boolean> isValid) {}

  private final World world;
  private final List<Import> imports = new ArrayList<>();
  private final List<List<byte[]>> bundles = new ArrayList<>();

  TravelDrive(World world) {
    this.world = world;
  }

  /** Imports one of the bundles into {@code process}, and has it export another. */
  void attachTo(SimulatedProcess process) {
    if (!bundles.isEmpty()) {
      Bundle bundle = Bundle.decodeParts(bundles.get(world.random.nextInt(bundles.size())));
      SimulatedDisk disk = process.machine.disk;
      long refusedWriteCount = disk.getRefusedWriteCount();
      var imported = process.engine.importBundle(bundle);
      var _ =
          imported.thenRun(() ->
              world.counters.increment(
                  bundle.checkpoint() == null ? "bundles of batches" : "bundles of a checkpoint"));
      if (process.replica.getSnapshot().covers(bundle.base())) {
        CompletableFuture<Boolean> isValid =
            imported.handle((_, failure) ->
                failure == null
                    || (isStorageFailure(imported.exceptionNow())
                        && disk.getRefusedWriteCount() > refusedWriteCount));
        imports.add(new Import(process, imported, isValid));
      }
    }
    var _ =
        process
            .engine
            .exportBundle(world.random.nextInt(4) == 0)
            .thenAccept(bundle -> bundles.add(bundle.encodeParts()));
  }

  /**
   * Requires every import whose base was held to have succeeded, unless its process has died or its
   * disk refused a write during that import.
   */
  void requireImportsDone() {
    for (Import entry : imports) {
      if (entry.process().isAlive() && !entry.isValid().getNow(false)) {
        throw new InvariantViolation(
            "BundlesAreImported", entry.process().machine + ": " + entry.result());
      }
    }
  }

  private static boolean isStorageFailure(Throwable failure) {
    return failure instanceof HometreeException refusal
        && refusal.getCode() == ErrorCode.STORAGE_FAILURE;
  }
}
