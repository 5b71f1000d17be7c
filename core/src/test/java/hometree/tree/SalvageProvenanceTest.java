package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.tree.ConcurrentFoldersTest.Device;
import hometree.tree.service.Tree;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large salvage has its copies in one batch, and their provenance in a later one. */
class SalvageProvenanceTest {
  private final Device device = Device.open(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterProvenancePutsACopyUnderTheDeletionOfItsFolder(boolean isLink) {
    Id folder = device.editor().createFolder("/Trip", "", List.of());
    Id file =
        device
            .replica()
            .write(transaction -> transaction.create(Body.ofTombstone(RecordType.FILE)));
    RecordKey key =
        isLink
            ? new RecordKey(file, Fields.LINK_PREFIX + folder)
            : new RecordKey(folder, Fields.EDITED);
    Body body = Body.of(RecordType.PROPERTY, isLink ? folder : Id.NONE, new byte[0]);
    Id original = putBody(key, body);
    device.editor().deleteFolder("/Trip");
    Id copy = putBody(key, body);
    assertThat(device.listNames("/")).contains("Trip");

    SalvagedEdits.writeProvenance(key.subject(), Map.of(copy, original), this::putBody);

    assertThat(new Tree(device.replica()).getView().find("/Trip")).as("after a start").isNull();
    assertThat(device.listNames("/")).containsExactly("Devices");
  }

  private Id putBody(RecordKey key, Body body) {
    return device.replica().write(transaction -> transaction.put(key, body));
  }
}
