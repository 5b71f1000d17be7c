package hometree.tree.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleTest {
  private static final List<String> FRAGMENTS =
      List.of(
          ("kind:|ext:|name:|path:|under:/Devices/|device:|tag:|note:|rating:|hidden:|size:|taken:"
                  + "|!|;|&| to |today|.jpg|#|=|clutter:only"
                  + "|modified:|photo|true|2019|-06|0000|9999|past-|14|d|y|..|>|<=|0|5|.|MB| | | | OR "
                  + "| and |NOT |-|(|)|\"|“|”|'|\\|*|?|,|:|/|a|B|ß|İ|e\u0301|\u0301|😀|\uD83D|\r\n|\uFEFF|\0")
              .split("\\|"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          KIND: Photos   Taken : 2019            | kind:photo taken:2019-01-01..2019-12-31
          size:> 10 MB                           | size:>=10000001
          size > 1.5KiB                          | size:>=1537
          size:1 kb .. 2 kb                      | size:1000..2000
          size:"<1 MB"                           | size:<=999999
          size:10 budget                         | size:10 text:*budget*
          ext:.JPG , *.png                       | ext:jpg,png
          ext:tar.gz                             | ext:tar.gz
          under:“/Devices/NAS/Home videos/”      | under:"/Devices/NAS/Home videos"
          tag:'a b' or tag:c                     | tag:"a b",c
          modified:past 2 weeks                  | modified:past-14d
          taken:PAST-1y                          | taken:past-12m
          taken:2018-06..2020                    | taken:2018-06-01..2020-12-31
          taken:>2019                            | taken:>=2020-01-01
          taken:..2020/2                         | taken:<=2020-02-29
          taken:2018 to 2020                     | taken:2018-01-01..2020-12-31
          taken:2018-2020                        | taken:2018-01-01..2020-12-31
          taken:2018-06 – 2020                   | taken:2018-06-01..2020-12-31
          rating:3-4 size:1MB to 2MB             | rating:3..4 size:1000000..2000000
          taken:2018 to today rating:5 stars     | rating:5 taken:>=2018-01-01
          tag:Italy 2019 size > 1                | size:>=2 (tag:"italy 2019" OR tag:italy text:*2019*)
          -tag:a b                               | -tag:a text:*b*
          modified:Today                         | modified:today
          modified:last month                    | modified:last-month
          ext:pdf;docx                           | ext:docx,pdf
          `ext:pdf|docx; odt/txt`                | ext:docx,odt,pdf,txt
          kind:photo, rating:5; ext:jpg & a      | ext:jpg kind:photo rating:5 text:*a*
          !tax !(a OR b)                         | -text:*a*,*b* -text:*tax*
          kind != photo                          | -kind:photo
          kind==photo tag：a                     | kind:photo tag:a
          artist - title                         | text:*artist* text:*title*
          +tax, invoice                          | text:*invoice* text:*tax*
          `#tax`                                 | tag:tax OR text:"*#tax*"
          rating:4..                             | rating:>=4
          b AND ((a)) b                          | text:*a* text:*b*
          a b OR c                               | text:*a* text:*b* OR text:*c*
          a (c OR size:1)                        | (size:1 OR text:*c*) text:*a*
          NOT -a –path:node_modules              | -path:*node_modules* text:*a*
          mom's '90s                             | text:"*'90s*" text:"*mom's*"
          "what\\?" 12:30                        | text:"*12:30*" text:"*what\\?*"
          """)
  void parsesTypedFormsToTheCanonicalForm(String typed, String canonical) {
    assertThat(Rule.parse(typed)).hasToString(canonical).isEqualTo(Rule.parse(canonical));
  }

  @Test
  void ignoresByteOrderMarkLineEndingsAndUnicodeForm() {
    assertThat(Rule.parse("\uFEFFkind:photo\r\n\u00A0CAFE\u0301\r\n"))
        .isEqualTo(Rule.parse("café kind:photo"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                    | 1  | a word
          kind:foto             | 6  | photo, video
          a colour:red          | 3  | one of the keys
          (a OR b               | 8  | ")"
          a)                    | 2  | earlier "("
          a OR                  | 5  | a word
          OR a                  | 1  | in quotes
          name:"abc             | 10 | column 6
          name:IMG(1).jpg       | 9  | in quotes
          tag: kind:photo       | 6  | a value for tag
          kind:audio - title    | 13 | literal dash
          taken:2019-06-300     | 7  | a date such as
          -clutter:include      | 1  | whole rule
          size:10XB             | 6  | a size
          size:1,5MB            | 7  | without commas
          size:99999999PB       | 6  | a size
          rating:6              | 8  | 0 to 5
          taken:2019-02-30      | 7  | a date that exists
          taken:2020..2019      | 7  | lower bound first
          taken:19              | 7  | a date such as
          under:Photos          | 7  | /Devices
          hidden:maybe          | 8  | true or false
          😀 hidden:            | 10 | true or false
          """)
  void reportsColumnAndExpectation(String text, int column, String expectation) {
    assertThatThrownBy(() -> Rule.parse(text))
        .isInstanceOfSatisfying(
            HometreeException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_RULE))
        .hasMessageContaining("at column " + column + ":")
        .hasMessageContaining(expectation);
  }

  @ParameterizedTest
  @CsvSource({
    "kind:photo kind:video, no file matches both",
    "taken:2018 taken:2019, no file matches both",
    "device:a device:b, no file matches both",
    "ext:pdf docx, commas between",
    "kind:photo or video, commas between",
    "taken:2018 and 2019, commas between",
    "taken:2019 June, 2019-06",
    "taken:2020 to 2018, lower bound first",
    "tag:a;b, commas between",
    "ext:-pdf, write -ext:",
    "kind:photo not tax, directly before",
    "kind:photo before 2020, taken:<2020",
    "kind:video >1GB, a key before",
    "match=1, one of the keys",
    "ext:pdf;, a value",
    "size:1 to 5 MB, both bounds",
    "*.pdf;*.docx, ext:pdf",
    "ext:pdf+docx, commas between",
    "a|b, OR between",
    "tax and not draft, directly before"
  })
  void refusesEvidentMistakeUnlessStored(String text, String expectation) {
    assertThatThrownBy(() -> Rule.parse(text)).hasMessageContaining(expectation);
    assertThat(Rule.parseStored(text).getExpression()).isEqualTo(RuleParser.parseLiteralRule(text));
  }

  @Test
  void enforcesLimits() {
    assertThatThrownBy(() -> Rule.parse("a".repeat(1 << 20))).hasMessageContaining("4096 char");
    assertThatThrownBy(() -> Rule.parse("(".repeat(4000))).hasMessageContaining("32 nested");
    assertThatThrownBy(() -> Rule.parse("a ".repeat(257))).hasMessageContaining("256 terms");
    assertThat(Rule.parse("-".repeat(4000) + "a")).isEqualTo(Rule.parse("a"));
    assertThat(Rule.parse("(".repeat(32) + "a" + ")".repeat(32))).isEqualTo(Rule.parse("a"));
  }

  @Test
  void reportsDependencies() {
    assertThat(List.of(Dependency.values()))
        .filteredOn(Rule.parse("kind:photo size:>1")::dependsOn)
        .containsExactly(Dependency.PROPERTIES);
    assertThat(List.of(Dependency.values()))
        .filteredOn(Rule.parse("a OR -(path:x modified:past-1d)")::dependsOn)
        .contains(Dependency.PATHS, Dependency.TIME_ZONE, Dependency.REFERENCE_DATE);
    assertThat(Rule.parse("taken:2019").dependsOn(Dependency.REFERENCE_DATE)).isFalse();
  }

  /** {@code -Dhometree.fuzz.count=N} makes this a long fuzz run. */
  @Test
  void roundTripsOrRejectsRandomText() {
    Random random = new Random(1);
    int count = Integer.getInteger("hometree.fuzz.count", 30_000);
    int acceptedCount = 0;
    for (int i = 0; i < count; i++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(1 + random.nextInt(10), 0, FRAGMENTS.size())
          .forEach(index -> text.append(FRAGMENTS.get(index)));
      Rule rule;
      try {
        rule = Rule.parse(text.toString());
      } catch (HometreeException e) {
        assertThat(e.getMessage()).matches("invalid rule at column \\d+: expected \\P{Cc}+");
        continue;
      }
      acceptedCount++;
      assertThat(Rule.parseStored(rule.toString()).getExpression())
          .as("%s", text)
          .isEqualTo(rule.getExpression());
    }
    assertThat(acceptedCount).isGreaterThan(count / 10);
  }
}
