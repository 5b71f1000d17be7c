package hometree.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.tree.TreeView;
import hometree.tree.report.Copies;
import hometree.tree.service.Tree;
import org.junit.jupiter.api.Test;

/** A renamed file that was sampled only because another one has its size and kind. */
class UnmatchedSamplesTest extends IdentityTestBase {
  @Test
  void keepsItsContentVersionUntilACopyArrives() throws Exception {
    runScript("mkdir a; cd a; echo coast > first; echo hotel > second; touch -d 2019-07-01 first");
    addVolumes(laptop, "a");
    scanAndHash(laptop);
    Id file = getId(laptop, "a/first");
    Id version = readVersion(file);

    runScript("sleep 0.02; mv a/first a/renamed");
    scanAndHash(laptop);
    assertThat(readVersion(file)).isEqualTo(version);

    runScript("cp a/renamed a/duplicate; touch -d 2020-07-01 a/duplicate");
    scanAndHash(laptop);
    try (Tree tree = new Tree(laptop.replica)) {
      TreeView view = tree.getView();
      assertThat(Copies.locateFile(view, view.resolveId(file.toString())).isConfirmed()).isTrue();
    }
  }

  private Id readVersion(Id file) {
    return requireNonNull(laptop.replica.getSnapshot().findWinner(RecordKey.ofEntity(file)))
        .contentVersion();
  }
}
