package hometree.mount;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.mount.MountSource.Entry;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeTableTest {
  @Test
  void idleFilesAreBoundedByTheHeap() {
    NodeTable table = new NodeTable(3 << 20);
    List<NodeTable.Node> nodes =
        IntStream.range(0, 5000)
            .mapToObj(Integer::toString)
            .map(
                name -> table.addLookup("/" + name, new Entry(name, name, false, 1, Instant.EPOCH)))
            .toList();

    assertThat(nodes.stream().filter(node -> table.findNode(node.getId()) != null))
        .isEqualTo(nodes.subList(5000 - 1024, 5000));
  }

  @Test
  void directoriesAreBoundedByTheHeapAndOutliveTheirDescendants() {
    NodeTable table = new NodeTable(3 << 20);
    Entry directory = new Entry("id", "name", true, 0, Instant.EPOCH);
    NodeTable.Node ancestor = table.addLookup("/top", directory);
    List<NodeTable.Node> nodes =
        IntStream.range(0, 5000)
            .mapToObj(index -> table.addLookup("/top/" + index, directory))
            .toList();

    assertThat(table.findNode(ancestor.getId())).isEqualTo(ancestor);
    assertThat(nodes.stream().filter(node -> table.findNode(node.getId()) != null)).hasSize(2047);
  }
}
