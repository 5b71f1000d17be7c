package hometree.tree.listing;

import hometree.index.RecordTable;
import hometree.model.Id;
import hometree.tree.column.ExtensionCodes;
import hometree.tree.column.Names;
import hometree.tree.order.HashLookup;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the photos and videos of a virtual folder that must keep one stem, because programs join a
 * Live Photo's two files by it.
 *
 * <p>Two members are <i>adjacent</i> if their stems are equal and one directory holds both, or
 * copies of both. A photo and a video are a pair if each is the other's adjacent file of least ID.
 */
public final class LivePhotos {
  private static final List<String> PHOTO_EXTENSIONS = List.of(".heic", ".heif", ".jpg", ".jpeg");
  private static final List<String> VIDEO_EXTENSIONS = List.of(".mov", ".mp4");

  /** All are exact, because the extensions have kinds. */
  private static final IntSet PAIRABLE_CODES =
      IntOpenHashSet.toSet(
          Stream.concat(PHOTO_EXTENSIONS.stream(), VIDEO_EXTENSIONS.stream())
              .mapToInt(extension -> ExtensionCodes.encodeExtension(extension.substring(1))));

  private static final BinaryOperator<Member> LEAST_ID =
      BinaryOperator.minBy(Comparator.comparing(Member::id));

  /**
   * One Live Photo.
   *
   * @param clashes whether the name of either file is not unique, so that both need a suffix
   */
  record Pair(Id photo, Id video, int videoNameRow, boolean clashes) {}

  private record Member(int nameRow, int entryRow, Id id, String foldedName) {}

  private final HashLookup lookup;
  private final TreeState state;
  private final RecordTable table;
  private final Set<String> takenNames;
  private final Int2ObjectMap<Pair> pairsByNameRow = new Int2ObjectOpenHashMap<>();

  /** Finds the pairs that have the stem of one of {@code names}. A directory has none. */
  LivePhotos(Listing listing, HashLookup lookup, Set<String> takenNames, String... names) {
    this.lookup = lookup;
    this.state = listing.state;
    this.table = state.table;
    this.takenNames = takenNames;
    if (listing.isDirectory()) {
      return;
    }
    Map<String, List<Member>> videos = findMembers(selectStems(names), VIDEO_EXTENSIONS);
    findMembers(videos.keySet(), PHOTO_EXTENSIONS)
        .forEach((stem, photos) -> addPairs(photos, videos.getOrDefault(stem, List.of())));
  }

  @Nullable Pair findPair(int nameRow) {
    return pairsByNameRow.get(nameRow);
  }

  static boolean hasPhotoExtension(String name) {
    return PHOTO_EXTENSIONS.contains(Names.foldText(name.substring(Names.findExtensionDot(name))));
  }

  /** Returns whether {@code name} can be that of a Live Photo's photo or video. */
  public static boolean hasPairableExtension(String name) {
    String extension = Names.foldText(name.substring(Names.findExtensionDot(name)));
    return PHOTO_EXTENSIONS.contains(extension) || VIDEO_EXTENSIONS.contains(extension);
  }

  /** As {@link #hasPairableExtension}, for one of the {@link ExtensionCodes}. */
  public static boolean isPairableCode(int extensionCode) {
    return PAIRABLE_CODES.contains(extensionCode);
  }

  private static Set<String> selectStems(String[] names) {
    Set<String> stems = new HashSet<>();
    for (String name : names) {
      if (hasPairableExtension(name)) {
        stems.add(getStem(Names.foldText(name)));
      }
    }
    return stems;
  }

  private static String getStem(String name) {
    return name.substring(0, Names.findExtensionDot(name));
  }

  /** Returns, by stem, the members that have one of {@code stems} and one of {@code extensions}. */
  private Map<String, List<Member>> findMembers(Collection<String> stems, List<String> extensions) {
    if (stems.isEmpty()) {
      return Map.of();
    }
    IntArrayList hashes = new IntArrayList();
    stems.forEach(stem -> extensions.forEach(each -> hashes.add(Names.computeHash(stem + each))));
    int[] nameRows = lookup.findAll(hashes.toIntArray());
    int[] entryRows = state.displayNames.getEntryRows(state.snapshot, nameRows);
    byte[][] names = table.readData(nameRows);
    Id[] ids = table.readRecordIds(entryRows);
    Map<String, List<Member>> members = new HashMap<>();
    for (int i = 0; i < nameRows.length; i++) {
      String name = Names.foldText(Names.decodeName(names[i]));
      String stem = getStem(name);
      if (stems.contains(stem) && extensions.contains(name.substring(stem.length()))) {
        members
            .computeIfAbsent(stem, _ -> new ArrayList<>())
            .add(new Member(nameRows[i], entryRows[i], ids[i], name));
      }
    }
    return members;
  }

  private void addPairs(List<Member> photos, List<Member> videos) {
    Map<Member, Member> videosByPhoto = findLeastAdjacent(photos, videos);
    Map<String, Integer> nameCounts = new HashMap<>();
    photos.forEach(photo -> nameCounts.merge(photo.foldedName(), 1, Integer::sum));
    videos.forEach(video -> nameCounts.merge(video.foldedName(), 1, Integer::sum));
    findLeastAdjacent(videos, videosByPhoto.keySet())
        .forEach((video, photo) -> {
          if (video.equals(videosByPhoto.get(photo))) {
            Pair pair =
                new Pair(
                    photo.id(),
                    video.id(),
                    video.nameRow(),
                    isClash(photo, nameCounts) || isClash(video, nameCounts));
            pairsByNameRow.put(photo.nameRow(), pair);
            pairsByNameRow.put(video.nameRow(), pair);
          }
        });
  }

  private boolean isClash(Member member, Map<String, Integer> nameCounts) {
    return nameCounts.getOrDefault(member.foldedName(), 0) > 1
        || takenNames.contains(member.foldedName());
  }

  /** Maps each of {@code members} that has an adjacent one among {@code others} to the least. */
  private Map<Member, Member> findLeastAdjacent(List<Member> members, Collection<Member> others) {
    Map<Integer, Member> othersByDirectory = new HashMap<>();
    for (Member other : others) {
      for (int copy : state.getCopyGroups().getMembers(other.entryRow())) {
        othersByDirectory.merge(table.getParentRecord(copy), other, LEAST_ID);
      }
    }
    Map<Member, Member> adjacent = new HashMap<>();
    for (Member member : members) {
      for (int copy : state.getCopyGroups().getMembers(member.entryRow())) {
        Member other = othersByDirectory.get(table.getParentRecord(copy));
        if (other != null) {
          adjacent.merge(member, other, LEAST_ID);
        }
      }
    }
    return adjacent;
  }
}
