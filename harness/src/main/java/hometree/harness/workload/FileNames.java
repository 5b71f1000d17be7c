package hometree.harness.workload;

import static hometree.harness.workload.VolumeModel.hashValues;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Names for generated files. They repeat across directories, as camera counters and README files
 * do, but never within one, so the tree adds no suffix and each expected path is known. A fifth are
 * UUIDs or hashes, which do not compress.
 */
final class FileNames {
  private static final int CAMERA_COUNTER_LIMIT = 10_000;
  private static final int RANDOM_NAME_PERCENT = 20;
  private static final int MAX_UNIFORM_DIRECTORY_SIZE = 1_000;
  private static final int SHA1_BYTE_COUNT = 20;
  private static final int MD5_BYTE_COUNT = 16;
  private static final List<String> EVENTS =
      splitWords(
          "Beach,Birthday,Camping,Christmas,City trip,Concert,Garden,Graduation,Hiking,Lake,"
              + "Museum,New puppy,Picnic,School play,Skiing,Snow day,Soccer,Wedding,Zoo,Zürich");
  private static final List<String> TOPICS =
      splitWords(
          "Bank,Car,Health,House,Insurance,Manuals,Pension,Recipes,School,Tax,Travel,Utilities,"
              + "Work,Club,Renovation,Café");
  private static final List<String> DOCUMENTS =
      splitWords(
          "invoice,receipt,statement,contract,letter,report,minutes,budget,scan,notes,essay,"
              + "schedule,quote,application,ticket,certificate,summary,draft,résumé,form");
  private static final List<String> WORDS =
      splitWords(
          "Amber,Autumn,Blue,Broken,Distant,Echo,Electric,Falling,Golden,Harbor,Hollow,Iron,Lantern,"
              + "Midnight,Morning,Northern,Ocean,Paper,Quiet,River,Silver,Stone,Summer,Velvet,Wild");
  private static final List<String> IDENTIFIERS =
      splitWords(
          "account,buffer,cache,client,config,event,filter,handler,layout,loader,model,parser,"
              + "query,render,router,schema,server,session,stream,widget,worker");
  private static final List<String> SOURCE_DIRECTORIES =
      splitWords("src,lib,test,docs,core,util,assets,scripts,components,internal,examples");
  private static final List<String> COMMON_SOURCE_FILES =
      splitWords(
          "README.md,index.js,package.json,LICENSE,Makefile,main.py,utils.py,style.css,"
              + "index.html,config.yaml,CHANGELOG.md,Main.java");
  private static final List<String> DOCUMENT_EXTENSIONS =
      splitWords("pdf,pdf,pdf,docx,docx,xlsx,txt,odt");
  private static final List<String> SOURCE_EXTENSIONS = splitWords("js,ts,py,java,c,h,css,go");

  private FileNames() {}

  /**
   * Returns the name of file {@code index} while it is in {@code directory}. Only a directory's
   * initial files may be named by their position; any other name contains the file's index.
   */
  static String createFileName(
      long seed, int index, FileKind kind, long takenSeconds, VolumeModel.Directory directory) {
    int position = index - directory.firstFile();
    boolean initial = position >= 0 && position < directory.initialCount();
    long directoryHash = hashValues(~seed, directory.firstFile());
    int style = initial ? Math.floorMod(directoryHash, 100) : Integer.MAX_VALUE;
    int sequenceNumber = Math.floorMod(directoryHash >> 8, CAMERA_COUNTER_LIMIT) + position;
    long fileHash = hashValues(seed, ~index);
    // One program names all files of a directory, except in a huge one, which has many sources.
    long sourceHash =
        directory.initialCount() > MAX_UNIFORM_DIRECTORY_SIZE ? fileHash : directoryHash;
    if (Math.floorMod(sourceHash >> 40, 100) < RANDOM_NAME_PERCENT) {
      return createRandomName(kind, fileHash);
    }
    long serialNumber = Math.floorMod(hashValues(seed, -1), 5_000_000) + (long) index;
    return switch (kind) {
      case PHOTO -> {
        if (style < 57 && directory.initialCount() <= CAMERA_COUNTER_LIMIT) {
          yield "IMG_" + padNumber(sequenceNumber % CAMERA_COUNTER_LIMIT, 4) + ".JPG";
        }
        yield style < 82
            ? "PXL_" + formatTime(takenSeconds) + ".jpg"
            : "DSC" + padNumber(serialNumber, 7) + ".JPG";
      }
      case VIDEO ->
          style < 60 ? "VID_" + formatTime(takenSeconds) + ".mp4" : "MVI_" + serialNumber + ".MOV";
      case DOCUMENT ->
          String.join(" ", pickWord(TOPICS, fileHash), pickWord(DOCUMENTS, fileHash >> 16))
              + (" " + serialNumber + "." + pickWord(DOCUMENT_EXTENSIONS, fileHash >> 32));
      case AUDIO ->
          (initial ? padNumber(position + 1L, 2) : "Track " + serialNumber)
              + (" " + pickWord(WORDS, fileHash) + " " + pickWord(WORDS, fileHash >> 16) + ".mp3");
      case CODE ->
          style < 60 && position < COMMON_SOURCE_FILES.size() / 2
              ? pickWord(COMMON_SOURCE_FILES, sequenceNumber)
              : String.join(
                      "_", pickWord(IDENTIFIERS, fileHash), pickWord(IDENTIFIERS, fileHash >> 16))
                  + ("_" + serialNumber + "." + pickWord(SOURCE_EXTENSIONS, fileHash >> 32));
    };
  }

  private static String createRandomName(FileKind kind, long fileHash) {
    SplittableRandom random = new SplittableRandom(fileHash);
    return switch (kind) {
      case PHOTO -> drawUuid(random).toUpperCase(Locale.ROOT) + ".JPG";
      case VIDEO -> drawUuid(random).toUpperCase(Locale.ROOT) + ".MOV";
      case DOCUMENT -> drawUuid(random) + "." + pickWord(DOCUMENT_EXTENSIONS, fileHash);
      case AUDIO -> drawHash(random, MD5_BYTE_COUNT) + ".mp3";
      case CODE -> drawHash(random, SHA1_BYTE_COUNT) + "." + pickWord(SOURCE_EXTENSIONS, fileHash);
    };
  }

  /** Returns a version 4 UUID, which has 122 random bits. */
  private static String drawUuid(SplittableRandom random) {
    long highBits = (random.nextLong() & ~0xf000L) | 0x4000L;
    return new UUID(highBits, (random.nextLong() >>> 2) | Long.MIN_VALUE).toString();
  }

  private static String drawHash(SplittableRandom random, int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  static String createDirectoryName(FileKind kind, LocalDate date, SplittableRandom random) {
    return switch (kind) {
      case PHOTO, VIDEO -> date + " " + pickWord(EVENTS, random.nextInt());
      case DOCUMENT -> pickWord(TOPICS, random.nextInt());
      case AUDIO -> pickWord(WORDS, random.nextInt()) + " (" + date.getYear() + ")";
      case CODE -> pickWord(SOURCE_DIRECTORIES, random.nextInt());
    };
  }

  static String createArtistName(SplittableRandom random) {
    return pickWord(WORDS, random.nextInt()) + " " + pickWord(WORDS, random.nextInt());
  }

  static String createProjectName(SplittableRandom random) {
    String adjective = pickWord(WORDS, random.nextInt()).toLowerCase(Locale.ROOT);
    return adjective + "-" + pickWord(IDENTIFIERS, random.nextInt());
  }

  private static String formatTime(long seconds) {
    LocalDateTime time = LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC);
    int date = time.getYear() * 10_000 + time.getMonthValue() * 100 + time.getDayOfMonth();
    int clock = time.getHour() * 10_000 + time.getMinute() * 100 + time.getSecond();
    return date + "_" + padNumber(clock, 6);
  }

  private static String padNumber(long number, int width) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, width - digits.length())) + digits;
  }

  private static String pickWord(List<String> words, long hash) {
    return words.get(Math.floorMod(hash, words.size()));
  }

  private static List<String> splitWords(String commaSeparated) {
    return List.of(commaSeparated.split(",", -1));
  }
}
