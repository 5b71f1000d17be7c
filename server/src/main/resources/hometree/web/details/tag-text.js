/**
 * Returns the tags in text such as "sea, family" or "#sunset #beach", as the command line's `TagText`.
 * A comma between digits, and a "#" that starts no word, are part of a tag.
 * @param {string} text
 */
export function parseTags(text) {
  const tags = text.normalize().split(/(?<!\d),|,(?!\d)|(?<=^|[\s,])#(?=\p{L})/u);
  return [...new Set(tags.map((tag) => tag.trim()).filter(Boolean))];
}
