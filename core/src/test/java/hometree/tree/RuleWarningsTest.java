package hometree.tree;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.RecordKey;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuleWarningsTest extends TreeFixture {
  @BeforeEach
  void createTaggedFile() {
    editor.applyEdits(
        List.of(
            createTagEdit(createPath("Papers/Tax return.pdf"), List.of("Italy 2019"), List.of())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          device:nosuch                    | device:nosuch names no device: the household has nas
          tax -device:nsa                  | device:nsa names no device
          volume:media,music               | volume:music names no volume: the household has media
          tag:italy                        | tag:italy names no tag
          under:/Devices/nas/media/Paper   | names no directory
          under:/Devices/n*                | without wildcards
          name:tax                         | write name:*tax*
          size:5MB                         | exactly that many bytes
          path:Papers\\Tax                 | separates directories
          """)
  void termThatSelectsNothingIsExplained(String rule, String expected) {
    assertThat(tree.getView().summarizeSearch(rule).warnings())
        .singleElement()
        .asString()
        .contains(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "device:NAS volume:med*",
        "tag:Italy 2019",
        "under:/Devices",
        "under:/Devices/nas",
        "under:/devices/nas/media/papers",
        "name:\"Tax return.pdf\"",
        "nosuch -name:tax"
      })
  void correctRuleHasNoWarning(String rule) {
    assertThat(tree.getView().summarizeSearch(rule).warnings()).isEmpty();
  }

  @Test
  void folderWarnsUntilItsDeviceJoins() {
    editor.putFolder("/Tablet", "device:tablet", List.of());
    assertThat(tree.getView().summarizeFolder("/Tablet").warnings()).hasSize(1);
    addMember(new DeviceId(7, 7), "tablet");
    assertThat(tree.getView().summarizeFolder("/Tablet").warnings()).isEmpty();
  }

  @Test
  void countOfCopiesSaysThatItLeavesOutHiddenFiles() {
    assertThat(tree.getView().summarizeSearch("copies:1").warnings()).isEmpty();
    put(new RecordKey(createPath("will.pdf"), Fields.HIDDEN), Body.ofText("true"));

    assertThat(tree.getView().summarizeSearch("copies:1").warnings())
        .singleElement()
        .asString()
        .contains("hidden:true,false");
    assertThat(searchPaths("copies:1 hidden:true,false"))
        .containsExactly("Papers/Tax return.pdf", "will.pdf");
  }
}
