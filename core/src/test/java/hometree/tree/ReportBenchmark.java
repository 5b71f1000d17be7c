package hometree.tree;

import hometree.index.ReplicaSnapshot;
import hometree.tree.report.Copies;
import hometree.tree.report.DiskUsage;
import hometree.tree.report.Duplicates;
import hometree.tree.rule.RuleBenchmark;
import hometree.tree.service.TreeIndex;
import java.time.InstantSource;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongSupplier;

/** Times the reports over a synthetic index. Argument: the file count. */
final class ReportBenchmark {
  private ReportBenchmark() {}

  static void main(String[] arguments) {
    ReplicaSnapshot snapshot = RuleBenchmark.createSnapshot(Integer.parseInt(arguments[0]));
    long heapBytes = Runtime.getRuntime().maxMemory();
    TreeView view =
        new TreeIndex(() -> snapshot, ForkJoinPool.commonPool(), InstantSource.system(), heapBytes)
            .getView();
    timeReport("du", () -> DiskUsage.measurePath(view, "/Devices", 50).total().fileCount());
    timeReport("duplicates", () -> Duplicates.findGroups(view, null, 50).groupCount());
    Entry file =
        view.search("tag:tax size:>10MB", PageRequest.ofFirst(SortKey.NAME, false, 1))
            .entries()
            .getFirst();
    timeReport("whereis", () -> Copies.locateFile(view, file).fileCount());
  }

  private static void timeReport(String name, LongSupplier report) {
    for (int run = 0; run < 3; run++) {
      long start = System.nanoTime();
      long count = report.getAsLong();
      System.out.printf("%s: %.0f ms, count %d%n", name, (System.nanoTime() - start) / 1e6, count);
    }
  }
}
