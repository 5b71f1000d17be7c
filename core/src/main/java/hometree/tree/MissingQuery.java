package hometree.tree;

import org.jspecify.annotations.Nullable;

/**
 * Selects missing entries and their suggestions. A null path restricts nothing.
 *
 * @param folderPath only the entries that are linked into this virtual folder
 * @param sourcePath only the entries whose last path is at or below this path
 * @param targetPath only the suggestions at or below this directory, which replaces {@code
 *     sourcePath} when positions are compared
 * @param includesSuggestions whether to derive suggestions, which reads every row once per page
 */
public record MissingQuery(
    @Nullable String folderPath,
    @Nullable String sourcePath,
    @Nullable String targetPath,
    boolean includesSuggestions) {}
