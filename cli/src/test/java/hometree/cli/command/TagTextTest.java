package hometree.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TagTextTest {
  private static final List<String> TAGS =
      List.of("sea", "New York", "été", "C#", "#1 fan", "a 1,000 b", "a#b", "海");
  private static final List<String> SEPARATORS = List.of(",", ", ", " , ", ",,", ",\t");

  @Test
  void findsTheTagsInAnyTypedList() {
    Random random = new Random(1);
    for (int count = 0; count < 1000; count++) {
      List<String> tags =
          random.ints(random.nextInt(5), 0, TAGS.size()).distinct().mapToObj(TAGS::get).toList();
      String text =
          tags.stream()
              .map(tag ->
                  !tag.startsWith("#") && random.nextBoolean()
                      ? " #" + tag
                      : SEPARATORS.get(random.nextInt(SEPARATORS.size())) + tag)
              .collect(Collectors.joining());
      assertThat(TagText.parseTags(text)).as(text).isEqualTo(tags);
    }
  }
}
