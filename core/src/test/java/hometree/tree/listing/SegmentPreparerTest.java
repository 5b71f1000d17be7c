package hometree.tree.listing;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.replica.ReplicaStorage;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.service.Tree;
import hometree.tree.service.TreeIndex;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;

class SegmentPreparerTest {
  @Test
  void transferredTableIsPublishedWithSealedSegmentsThatListCorrectly() {
    TestNetwork network = new TestNetwork();
    Device owner = network.start(1);
    network.createFiles(owner, 30_000);
    ReplicaStorage storage = owner.replica.storage;
    storage.trimLog(
        storage.writeCheckpoint(owner.replica.getSnapshot(), 1, Runnable::run, () -> {}).vector(),
        false);
    Device phone = network.start(2);
    TreeIndex index =
        new TreeIndex(phone.replica::getSnapshot, Runnable::run, InstantSource.system(), 256 << 20);
    phone.replica.setRowPreparerFactory(index::createRowPreparer);

    network.connect(phone, owner);
    network.runFor(1000);

    assertThat(index.getState().segments.getSealedCount()).isPositive();
    for (SortKey key : SortKey.values()) {
      PageRequest request = PageRequest.ofFirst(key, false, 500);
      assertThat(index.getView().search("file", request).entries())
          .hasSize(500)
          .isEqualTo(new Tree(owner.replica).getView().search("file", request).entries());
    }
  }
}
