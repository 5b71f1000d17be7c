package hometree.scan.ignore;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.IgnoreOptions;
import hometree.tree.column.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the class of an entry by names alone, where no scanner has examined it. */
public final class PathClasses {
  private static final List<DefaultPatterns> CREDENTIALS =
      DefaultPatterns.listEnabled(new IgnoreOptions(true, false));
  private static final List<DefaultPatterns> CLUTTER =
      DefaultPatterns.listEnabled(new IgnoreOptions(false, true));

  /** Key files match by their beginning, which a document or a picture can have too. */
  private static final Pattern DOCUMENT_ABOUT_KEY =
      Pattern.compile(
          "(id_|api-token|device\\.key).*"
              + "\\.(pdf|epub|html?|docx?|od[pst]|pptx?|keynote|jpe?g|png|gif|heic|webp|mp[34]|mov)");

  private PathClasses() {}

  /** Returns whether {@code file} is or lies in a trash, a cache, a snapshot or the like. */
  public static boolean isClutter(VolumePath file) {
    List<String> names = foldNames(file);
    for (int count = 1; count <= names.size(); count++) {
      if (matchesAny(CLUTTER, names.subList(0, count), count < names.size())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the shortest beginning of {@code path} that has the name of a credential, or null.
   *
   * @param listRules returns the root's ignore rules, of which each with "!" makes an exception
   */
  public static @Nullable VolumePath findCredential(
      VolumePath path, boolean isDirectory, Supplier<List<String>> listRules) {
    List<String> names = new ArrayList<>();
    VolumePath prefix = VolumePath.ROOT;
    for (FileName name : path.getNames()) {
      prefix = prefix.resolve(name);
      names.add(Names.foldText(name.toString()));
      boolean isPrefixDirectory = isDirectory || !prefix.equals(path);
      if (matchesAny(CREDENTIALS, names, isPrefixDirectory)
          && (isPrefixDirectory || !DOCUMENT_ABOUT_KEY.matcher(names.getLast()).matches())
          && parseExceptions(listRules.get()).findLastMatch(names, isPrefixDirectory) == null) {
        return prefix;
      }
    }
    return null;
  }

  /**
   * Returns whether an entry of a computer is a credential, a hidden entry of a home directory, or
   * a part of a program's profile.
   *
   * @param foldedNames of the entry's absolute path
   * @param siblingNames the {@link DirectoryTraits#SIGNATURE_NAMES} that its directory has
   */
  public static boolean isPrivateEntry(
      List<String> foldedNames, boolean isDirectory, Set<FileName> siblingNames) {
    String parentName = foldedNames.size() < 2 ? "" : foldedNames.get(foldedNames.size() - 2);
    return matchesAny(CREDENTIALS, foldedNames, isDirectory)
        || DirectoryTraits.isApplicationListing(parentName, siblingNames)
        || (DirectoryTraits.isHomeListing(siblingNames)
            && DefaultPatterns.HOME_ENTRIES.ignoresPath(foldedNames, isDirectory)
            && !matchesAny(CLUTTER, foldedNames, isDirectory));
  }

  private static PatternList parseExceptions(List<String> rules) {
    return PatternList.parse(
        rules.stream().filter(rule -> rule.startsWith("!")).collect(Collectors.joining("\n")));
  }

  private static boolean matchesAny(
      List<DefaultPatterns> classes, List<String> foldedNames, boolean isDirectory) {
    return classes.stream()
        .anyMatch(defaults -> defaults.patterns().ignoresPath(foldedNames, isDirectory));
  }

  private static List<String> foldNames(VolumePath path) {
    return path.getNames().stream().map(name -> Names.foldText(name.toString())).toList();
  }
}
