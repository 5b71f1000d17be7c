package hometree.api.endpoint;

import java.net.URI;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Concatenates a script or style sheet with its imports, because each request costs a phone several
 * milliseconds, even from its cache. Scripts may import only names, or nothing, without aliases or
 * cycles, and export only functions, classes and constants.
 */
final class PageBundler {
  private static final Pattern STYLE_IMPORT = Pattern.compile("(?m)^@import \"(.+)\";");
  private static final Pattern IMPORT =
      Pattern.compile("(?m)^import (?:(\\{\\s*\\w+(?:,\\s*\\w+)*,?\\s*}) from )?\"(.+)\";");
  private static final Pattern EXPORT =
      Pattern.compile("(?m)^export ((?:(?:async )?function\\*?|class|const) (\\w+))");
  private static final Pattern UNSUPPORTED_SYNTAX =
      Pattern.compile("(?m)^(?:import|export)\\b.*|\\bimport\\((?!\".*\"\\)\\.[A-Z])");

  private final UnaryOperator<String> readSource;
  private final Set<String> visitedPaths = new HashSet<>();

  /** In the order of evaluation. */
  private final Map<String, String> blocksByPath = new LinkedHashMap<>();

  private PageBundler(UnaryOperator<String> readSource) {
    this.readSource = readSource;
  }

  /** Returns one module, whose export {@code modules} has the exports of each source by path. */
  static String bundleScript(String path, UnaryOperator<String> readSource) {
    PageBundler bundler = new PageBundler(readSource);
    bundler.addModule(path);
    return "export const modules = {};\n" + String.join("", bundler.blocksByPath.values());
  }

  static String bundleStyleSheet(String path, UnaryOperator<String> readSource) {
    return STYLE_IMPORT
        .matcher(readSource.apply(path))
        .replaceAll(
            match -> Matcher.quoteReplacement(readSource.apply(resolvePath(path, match.group(1)))));
  }

  private void addModule(String path) {
    if (blocksByPath.containsKey(path)) {
      return;
    }
    if (!visitedPaths.add(path)) {
      throw new IllegalArgumentException("module " + path + " is in an import cycle");
    }
    String source =
        readSource
            .apply(path)
            .replace("import.meta.url", "new URL(\"" + path + "\", import.meta.url).href");
    String exportedNames =
        EXPORT
            .matcher(source)
            .results()
            .map(match -> match.group(2))
            .collect(Collectors.joining(", "));
    String body =
        IMPORT
            .matcher(EXPORT.matcher(source).replaceAll("$1"))
            .replaceAll(match -> {
              String importedPath = resolvePath(path, match.group(2));
              addModule(importedPath);
              return match.group(1) == null ? "" : "const $1 = modules[\"" + importedPath + "\"];";
            });
    Matcher unsupported = UNSUPPORTED_SYNTAX.matcher(body);
    if (unsupported.find()) {
      throw new IllegalArgumentException(
          "module " + path + " has unsupported syntax: " + unsupported.group());
    }
    blocksByPath.put(
        path, "{\n" + body + "\nmodules[\"" + path + "\"] = {" + exportedNames + "};\n}\n");
  }

  private static String resolvePath(String importerPath, String specifier) {
    return URI.create(importerPath).resolve(specifier).toString();
  }
}
