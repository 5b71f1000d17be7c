package hometree.api.offline;

import hometree.http.Json;
import hometree.tree.column.SearchFolding;

/** Lets the browser fold a query exactly as the names were folded. */
final class FoldingTable {
  /** Maps each character that folding changes to its folded form. Computing it takes 0.5 s. */
  static final Part PART = new Part(encodeFoldingTable());

  private FoldingTable() {}

  private static byte[] encodeFoldingTable() {
    return Json.encodeObject(json -> {
      for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
        int type = Character.getType(codePoint);
        if (type != Character.UNASSIGNED
            && type != Character.PRIVATE_USE
            && type != Character.SURROGATE) {
          String character = Character.toString(codePoint);
          String folded = SearchFolding.foldText(character);
          if (!folded.equals(character)) {
            json.writeStringField(character, folded);
          }
        }
      }
    });
  }
}
