package hometree.api.offline;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The page's translation of search words that stand beside terms. */
@RequiresPrograms("node")
class SearchWordsTest {
  @Test
  void wordsThatBelongToATermAreNotTranslated() throws IOException {
    try (PageProcess page = new PageProcess()) {
      for (String text :
          List.of(
              "name:'my photos here.txt'",
              "note:‘our photos here’",
              "under:'/Devices/nas/Home videos' 2016",
              "rating:4 stars 2016",
              "photos rating:3 to 5",
              "ext:pdf docx 2016",
              "kind:photo before 2016",
              "2016 kind:photo without tax")) {
        assertThat(translateSearch(page, text)).isEqualTo(text);
      }
    }
  }

  @Test
  void independentWordsAreTranslated() throws IOException {
    try (PageProcess page = new PageProcess()) {
      for (String text :
          List.of("rating:4 2016", "trip to italy 2016 #sea", "rating:5 from 2016")) {
        assertThat(translateSearch(page, text)).contains("taken:2016");
      }
    }
  }

  private static String translateSearch(PageProcess page, String text) throws IOException {
    return page.runCommand("interpret", Map.of("text", text)).path("rule").asText();
  }
}
