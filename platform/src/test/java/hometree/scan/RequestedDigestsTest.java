package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.compare.CopyComparer;
import hometree.scan.read.LocalFiles;
import hometree.tree.service.Tree;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A move of many annotated files requests a digest of each. */
class RequestedDigestsTest extends IdentityTestBase {
  @Test
  void requestedFilesOfTwoVolumesAreReadInFewDiskTasks() throws Exception {
    runScript("mkdir a b; for n in $(seq 150); do seq $n > a/$n; seq $((n + 150)) > b/$n; done");
    addVolumes(laptop, "a", "b");
    Collection<Id> files = listPaths(laptop).values();
    AtomicInteger batchCount = new AtomicInteger();
    LocalFiles countingFiles =
        (LocalFiles)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LocalFiles.class},
                (_, method, arguments) -> {
                  batchCount.addAndGet(method.getName().equals("runOnDisk") ? 1 : 0);
                  return method.invoke(laptop.volumes.getLocalFiles(), arguments);
                });

    try (Tree tree = new Tree(laptop.replica)) {
      CopyComparer comparer =
          new CopyComparer(laptop.replica, tree::getView, countingFiles, () -> false, () -> 0);
      files.forEach(comparer::requestDigest);
      comparer.runStep();
    }

    assertThat(files)
        .hasSize(300)
        .allMatch(file ->
            laptop.replica.getSnapshot().findWinner(new RecordKey(file, Fields.SHA256)) != null);
    assertThat(batchCount.get()).isBetween(2, 10);
  }
}
