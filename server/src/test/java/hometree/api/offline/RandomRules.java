package hometree.api.offline;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rules that select parts of a {@link hometree.tree.RandomTree}. */
final class RandomRules {
  /** By key. A conjunction has at most one term of each, so that none contradicts another. */
  private static final List<List<String>> TERMS =
      List.of(
          List.of(
              "b",
              "CAFÉ",
              "alpha",
              "img_2019",
              "img2019",
              "IMG-0001",
              "2019",
              "red",
              "a",
              "b.j",
              ".j",
              "c?fe",
              "i*9",
              "*.jpg",
              "alp*",
              "\u201cb.jpg\u201d"),
          List.of(
              "\"ecole d'ete\"",
              "\"screen shot\"",
              "strasse",
              "\"of the-year 2019\"",
              "日日",
              "nodemodules",
              "\" b\""),
          List.of(
              "name:b.jpg",
              "name:*.MOV",
              "name:a,alpha",
              "name:*",
              "name:img_????.jpg",
              "name:\"lost and*\""),
          List.of("kind:photo", "kind:video,documents", "KIND:other"),
          List.of("ext:jpg", "ext:MOV,pdf", "ext:xyz", "ext:.JPG", "ext:*.mov"),
          List.of("size:0", "size:..5", "size:>5", "size:<=1.5KB", "size:3..12", "size:>=1KiB"),
          List.of(
              "taken:2019",
              "taken:..2019",
              "taken:2020..",
              "taken:>=2020-01",
              "taken:<2019-12-31",
              "taken:1970..2019-12",
              "taken:past-1y"),
          List.of(
              "modified:2019-12-31",
              "modified:>2019",
              "modified:past-14d",
              "modified:today",
              "modified:yesterday",
              "modified:past-3m"),
          List.of("tag:red,blue", "tag:\"r*\"", "tag:?ed", "tag:*"),
          List.of("rating:0", "rating:>=3", "rating:<5", "rating:1..2"),
          List.of("note:a", "note:\"b\"", "note:*", "text:*.jpg", "text:lph*"));

  private static final List<String> MODIFIERS =
      List.of(
          "",
          "",
          "",
          " show:copies",
          " show:directories",
          " clutter:include",
          " clutter:only",
          " clutter:exclude");

  /** Mistakes, informal spellings, and terms that only a device evaluates. */
  private static final List<String> FRAGMENTS =
      List.of(
          " ",
          " ",
          " ",
          "-",
          "(",
          ")",
          "\"",
          "'",
          ",",
          ";",
          "|",
          "!",
          "#",
          "*",
          "?",
          ".",
          "..",
          ":",
          "/",
          "\\",
          "~",
          "+",
          "&",
          "=",
          ">",
          " or ",
          " AND ",
          " not ",
          " NOT ",
          " to ",
          " but ",
          " june",
          " 2019",
          " 4",
          " stars",
          " MB",
          " jpg",
          " photo",
          " red",
          " b",
          ".jpg",
          ".001",
          " .git",
          " *.mov",
          " ..7",
          "\u201c",
          "\u201d",
          ".weirdness",
          "tag:red ",
          "tag:red a",
          "kind:video ",
          "size:<3 ",
          "size ",
          "path:b ",
          "device:nas ",
          "hidden:true ",
          "show:copies ",
          "clutter:only ",
          "match:exact ",
          "text:b ",
          "-(-b) ",
          "b.jpg",
          "\u00a0",
          "\u02bc",
          "\u2019");

  /** What people type in the search box. */
  private static final List<String> WORDS =
      List.of(
          "photos",
          "Video",
          "documents",
          "from",
          "in",
          "to",
          "2019",
          "2020",
          "2019-12",
          "2019-13",
          "2019-12-31",
          "dec",
          "Dec.",
          "12/2019",
          "January",
          "31st",
          "30",
          "alpha",
          "alphas",
          "b",
          "café",
          "img",
          "d'ete",
          "jpg",
          "kind",
          "size",
          "without");

  final Random random;

  RandomRules(Random random) {
    this.random = random;
  }

  /** Returns a rule that the page must evaluate. */
  String createSupportedRule() {
    String rule = createConjunction(0);
    return random.nextInt(4) == 0
        ? rule + " OR (" + createConjunction(1) + ")"
        : rule + pick(MODIFIERS);
  }

  String createPlainWords() {
    return Stream.generate(() -> pick(WORDS))
        .limit(1 + random.nextInt(4))
        .collect(Collectors.joining(" "));
  }

  /** Returns a supported rule, or one of its terms, with up to three insertions and deletions. */
  String createAnyRule() {
    StringBuilder rule =
        new StringBuilder(random.nextBoolean() ? createSupportedRule() : pick(pick(TERMS)));
    for (int count = random.nextInt(3); count >= 0; count--) {
      int index = random.nextBoolean() ? rule.length() : random.nextInt(rule.length() + 1);
      rule.replace(index, Math.min(rule.length(), index + random.nextInt(2)), pick(FRAGMENTS));
    }
    return rule.toString();
  }

  /** Bare words come first, because after a key the device may take one for a further value. */
  private String createConjunction(int depth) {
    List<List<String>> keys = new ArrayList<>(TERMS);
    Collections.shuffle(keys, random);
    List<String> operands = new ArrayList<>();
    for (List<String> terms : keys.subList(0, 1 + random.nextInt(2))) {
      // Without a key, a negation beside "?" is refused.
      boolean isNegated = random.nextInt(4) == 0 && TERMS.indexOf(terms) > 0;
      operands.add(
          TERMS.indexOf(terms) < 2 ? 0 : operands.size(), (isNegated ? "-" : "") + pick(terms));
    }
    if (depth == 0 && random.nextInt(3) == 0) {
      String group =
          "(" + createConjunction(1) + ") OR (" + pick(pick(TERMS.subList(2, 5))) + " -b)";
      operands.add((random.nextBoolean() ? "-(" : "(") + group + ")");
    }
    return String.join(" ", operands);
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
