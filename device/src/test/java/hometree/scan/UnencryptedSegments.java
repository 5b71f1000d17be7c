package hometree.scan;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.VersionVector;
import hometree.replica.Bundle;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.scan.volume.DriveBundles;
import hometree.store.log.Batch;
import hometree.sync.SyncEngine;
import hometree.testing.Waiting;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes a drive's segments without keys, and no bundles. */
record UnencryptedSegments(Replica replica, SyncEngine engine) implements DriveBundles {
  @Override
  public void importBundles(Path root) {}

  @Override
  public void updateBundle(Path root, boolean isUrgent) {}

  @Override
  public void exportSegment(VersionVector base, List<Batch> prepared, OutputStream output)
      throws IOException {
    Bundle bundle = Bundle.export(replica, base, List.of(), replica.environment.generateId());
    output.write(
        new ByteWriter()
            .writeList(bundle.withPreparedBatches(prepared).encodeParts(), ByteWriter::writeBytes)
            .toChecksummedArray());
  }

  @Override
  public List<Batch> importSegment(InputStream input) throws IOException {
    Bundle bundle =
        Bundle.decodeParts(
            ByteReader.ofChecksummed(input.readAllBytes()).readList(ByteReader::readBytes));
    CompletableFuture<?> imported = engine.importBundle(bundle);
    Waiting.waitUntil(
        "the segment is imported",
        () -> {
          engine.tick();
          return imported.isDone();
        });
    Futures.awaitResult(imported);
    return bundle.listPreparedBatches();
  }
}
