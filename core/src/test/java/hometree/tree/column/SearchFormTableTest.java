package hometree.tree.column;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchFormTableTest {
  /** Case that depends on position, and characters that combine with a neighbor. */
  private static final int[] CODE_POINTS =
      ("aIiS' .\u00df\u0130\u03a3\u03c2\u0438\u00f8\u1fb3\u304b\uff9e\uac00\u1100\u1161\u11a8"
              + "\u0300\u0301\u0306\u0307\u0327\u0338\u0344\u0345\u3099\ufe0f\u200d\u2019\uff0a<"
              + "\ud83d\ude00\ud801\udc00")
          .codePoints()
          .toArray();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u00dcbersicht Stra\u00dfe.TXT",
        "Cafe\u0301 d\u2019e\u0301te\u0301 \u2013 2019",
        "\u041e\u0442\u0447\u0451\u0442 \u0395\u03bb\u03bb\u03ac\u03b4\u03b1\u03c2",
        "\u5199\u771f \uc0ac\uc9c4 \u2764\ufe0f\ud83d\ude00"
      })
  void convertsCommonNames(String name) {
    assertThat(convertText(name.getBytes(UTF_8))).isEqualTo(SearchFolding.foldText(name));
  }

  @Test
  void agreesWithSearchFoldingOnEveryCodePoint() {
    IntStream.range(0, 0x20010)
        .mapToObj(Character::toString)
        .forEach(character -> assertAgreement(("E" + character + character).getBytes(UTF_8)));
  }

  @Test
  void agreesWithSearchFoldingOnCombinationsAndInvalidBytes() {
    Random random = new Random(1);
    for (int count = 0; count < 100_000; count++) {
      int[] text = random.ints(4, 0, CODE_POINTS.length).map(index -> CODE_POINTS[index]).toArray();
      byte[] bytes = new String(text, 0, 1 + random.nextInt(text.length)).getBytes(UTF_8);
      if (count % 3 == 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      assertAgreement(bytes);
    }
  }

  private static void assertAgreement(byte[] bytes) {
    String form = convertText(bytes);
    if (form != null) {
      assertThat(form)
          .as(() -> Arrays.toString(bytes))
          .isEqualTo(SearchFolding.foldText(Names.decodeName(bytes)));
    }
  }

  private static @Nullable String convertText(byte[] bytes) {
    byte[] target = new byte[2 * bytes.length];
    int length = SearchFormTable.convertText(bytes, 0, bytes.length, target);
    return length == SearchFormTable.UNSUPPORTED ? null : new String(target, 0, length, UTF_8);
  }
}
