package hometree.cli.training;

import hometree.cli.client.ApiClient;
import hometree.node.Node;
import hometree.replica.Replica;
import hometree.sync.SyncStatus;
import hometree.transport.TransportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * A throwaway device that sends a mixed backlog to the device being trained, so that its AOT cache
 * holds the classes and profiles of a reconnection, of listings during and after one, and of edits
 * that are pushed. Its arguments are a new state directory, an invitation and the state directory
 * of that device. See {@code scripts/train-aot-caches.sh}.
 */
final class AotTrainingPeer {
  private static final int TRANSACTION_COUNT = 30;
  private static final int SINGLE_EDIT_COUNT = 300;
  private static final int IDLE_BROWSING_ROUND_COUNT = 100;
  private static final int MAX_POLL_COUNT = 600;

  private final AotTrainingListings listings;

  private AotTrainingPeer(ApiClient client) {
    listings = new AotTrainingListings(client);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path home = Path.of(arguments[0]);
    Node.join(home, arguments[1], "peer");
    try (Node node = Node.start(home, TransportOptions.ofLoopback())) {
      waitUntil(() -> !node.getStatus().recovering());
      ApiClient client = ApiClient.create(Path.of(arguments[2]), null, false);
      AotTrainingPeer peer = new AotTrainingPeer(client);
      AotTrainingReads reads = new AotTrainingReads(node, client);
      reads.addVolumes(home.resolveSibling("read"));
      peer.writeBacklog(node.getReplica());
      waitUntil(() ->
          node.getSyncStatus().peers().values().stream()
                  .mapToLong(SyncStatus.Peer::changesBehind)
                  .sum()
              == 0);
      for (int round = 0; round < IDLE_BROWSING_ROUND_COUNT; round++) {
        peer.browseTree();
      }
      new AotTrainingEdits(client, home.resolveSibling("saved")).saveAndEditFiles();
      reads.readFiles();
    }
  }

  private void writeBacklog(Replica replica) {
    AotTrainingVolume volume = new AotTrainingVolume(replica, "volume");
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      replica.write(volume::writeFiles);
      browseTree();
    }
    for (int index = 0; index < SINGLE_EDIT_COUNT; index++) {
      replica.write(volume::editFile);
    }
  }

  private void browseTree() {
    listings.readPages("/Pictures");
    listings.readPages("/Photos");
    listings.descendDirectories();
    listings.searchNextRule();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (int count = 0; count < MAX_POLL_COUNT && !condition.getAsBoolean(); count++) {
      Thread.sleep(50);
    }
  }
}
