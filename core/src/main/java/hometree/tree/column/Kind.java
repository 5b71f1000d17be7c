package hometree.tree.column;

import java.util.List;
import java.util.Locale;

/** The category of a file, decided by its extension unless that is a {@link SharedExtension}. */
public enum Kind {
  PHOTO(
      "jpg jpeg jpe jfif png gif bmp tif tiff webp heic heif hif avif jxl jp2 svg psd xcf"
          + " raw dng cr2 cr3 crw nef nrw arw srf sr2 orf rw2 raf pef srw x3f 3fr"),
  VIDEO("mp4 m4v mov avi mkv webm wmv flv mpg mpeg m2v mts m2ts 3gp 3g2 vob ogv dv mxf asf"),
  AUDIO("mp3 m4a m4b aac flac wav ogg oga opus wma aif aiff alac ape amr mid midi mka caf"),
  DOCUMENT(
      "pdf doc docx docm dot dotx odt rtf txt md markdown rst tex pages wpd xls xlsx xlsm ods"
          + " csv tsv numbers ppt pptx pps ppsx odp odg key epub mobi azw3 djvu xps eml msg"),
  ARCHIVE("zip rar 7z tar gz tgz bz2 tbz2 xz txz zst lz lz4 lzma cab iso dmg jar deb rpm"),
  CODE(
      "c h cc cpp cxx hpp cs java kt kts scala groovy gradle go rs swift m mm py rb php pl lua r"
          + " js mjs cjs jsx ts tsx vue html htm css scss json xml yaml yml toml ini sql sh bash"
          + " zsh bat ps1 hs ml clj ex exs erl dart zig asm ipynb proto cmake"),
  OTHER("");

  private final String extensions;
  private final String wireName = name().toLowerCase(Locale.ROOT);

  Kind(String extensions) {
    this.extensions = extensions;
  }

  /** Returns whether a file with {@code name} and {@code size} is a photo or video. */
  public static boolean isMediaFile(String name, long size) {
    return ExtensionCodes.classifyFile(name, size).isMedia();
  }

  public boolean isMedia() {
    return this == PHOTO || this == VIDEO;
  }

  /** Returns the name that rules use, such as {@code photo}. */
  public String getWireName() {
    return wireName;
  }

  /** Returns the folded extensions of this kind; none for {@link #OTHER}. */
  public List<String> getExtensions() {
    return extensions.isEmpty() ? List.of() : List.of(extensions.split(" "));
  }
}
