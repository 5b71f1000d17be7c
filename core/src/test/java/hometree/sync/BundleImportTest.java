package hometree.sync;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.replica.Bundle;
import hometree.sync.TestNetwork.Device;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BundleImportTest {
  @Test
  void importsABacklogWhoseRangesStartInsideBatches() {
    TestNetwork network = new TestNetwork();
    Device exporter = network.start(1);
    Device importer = network.start(2);
    for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
      network.createFiles(exporter, 1001 + batchIndex);
    }
    CompletableFuture<Bundle> bundle = exporter.engine.exportBundle(true);
    network.runFor(1);
    assertThat(bundle.resultNow().checkpoint()).isNull();

    CompletableFuture<Void> result = importer.engine.importBundle(bundle.resultNow());
    network.runFor(5000);

    assertThat(result).isCompleted();
    assertThat(importer.replica.getSnapshot().getDigest())
        .isEqualTo(exporter.replica.getSnapshot().getDigest());
  }
}
