package hometree.tree;

import hometree.index.Household;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.tree.column.Names;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The copies of a {@link ReferenceTree}, from the fingerprint bytes of docs/formats.md. */
final class ReferenceCopies {
  private static final int SAMPLE_DIGITS = 10;
  private static final int DIGEST_OFFSET = 16;

  private final Map<RecordKey, Revision> winners;
  private final Household household;
  private final Map<Id, List<Id>> groups = new HashMap<>();

  /** {@code entries} are the disk entries on the volumes that the tree shows. */
  ReferenceCopies(
      Map<RecordKey, Revision> winners,
      Household household,
      List<Id> entries,
      ToIntFunction<Id> rankAnnotations) {
    this.winners = winners;
    this.household = household;
    entries.stream()
        .filter(id -> getBody(id).type() == RecordType.FILE && !getFingerprint(id).isEmpty())
        .sorted(
            Comparator.comparing((Id id) -> !isActive(id))
                .thenComparingInt(id -> -rankAnnotations.applyAsInt(id))
                .thenComparingLong(id -> Math.floorDiv(getBody(id).modifiedMillis(), 2000))
                .thenComparingInt(id -> getBody(id).data().length)
                .thenComparing(id -> id))
        .collect(
            Collectors.groupingBy(
                id -> getFingerprint(id).substring(0, SAMPLE_DIGITS) + getBody(id).size()))
        .values()
        .forEach(this::addGroups);
  }

  /** Returns {@code file} and its copies, in the order of preference. */
  List<Id> getGroup(Id file) {
    return groups.getOrDefault(file, List.of(file));
  }

  /** Returns the members of the group of {@code file} that add a copy. */
  List<Id> listCountedCopies(Id file) {
    List<Id> active =
        getGroup(file).stream().filter(id -> groups.containsKey(id) && isActive(id)).toList();
    return active.stream()
        .filter(id ->
            getInode(id).equals("000000")
                || active.subList(0, active.indexOf(id)).stream()
                    .noneMatch(earlier -> getInode(earlier).equals(getInode(id))))
        .toList();
  }

  long countDevices(Id file) {
    return listCountedCopies(file).stream().map(this::getDevice).distinct().count();
  }

  List<Id> selectPreferredFiles(List<Id> files) {
    Set<Id> all = Set.copyOf(files);
    return files.stream()
        .map(file -> getGroup(file).stream().filter(all::contains).findFirst().orElseThrow())
        .distinct()
        .toList();
  }

  /** Maps both files of each Live Photo among the listed {@code names} to its photo and video. */
  Map<Id, List<Id>> findLivePhotos(Map<Id, String> names) {
    Map<Id, List<Id>> pairs = new HashMap<>();
    names.keySet().stream()
        .collect(
            Collectors.groupingBy(
                id -> Names.foldText(names.getOrDefault(id, "")).replaceFirst("\\.[^.]*$", "")))
        .values()
        .forEach(family -> {
          for (Id photo : family) {
            Id video = findAdjacent(photo, family, names, "mov");
            if (video != null && photo.equals(findAdjacent(video, family, names, "jpg"))) {
              pairs.put(photo, List.of(photo, video));
              pairs.put(video, List.of(photo, video));
            }
          }
        });
    return pairs;
  }

  private @Nullable Id findAdjacent(
      Id file, List<Id> family, Map<Id, String> names, String extension) {
    return family.stream()
        .filter(id -> Names.getExtension(names.getOrDefault(id, "")).equals(extension))
        .filter(id -> !Collections.disjoint(listDirectories(id), listDirectories(file)))
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  private List<Id> listDirectories(Id file) {
    return getGroup(file).stream().map(id -> getBody(id).parent()).toList();
  }

  /** Only equal digests make a group, or all files being names of one inode. */
  private void addGroups(List<Id> equalSamples) {
    Map<String, List<Id>> byDigest =
        equalSamples.stream()
            .filter(id -> getFingerprint(id).length() > DIGEST_OFFSET)
            .collect(Collectors.groupingBy(id -> getFingerprint(id).substring(DIGEST_OFFSET)));
    Id first = equalSamples.getFirst();
    boolean areHardLinks =
        byDigest.size() <= 1 && equalSamples.stream().allMatch(id -> isHardLinkOf(id, first));
    for (List<Id> group : areHardLinks ? List.of(equalSamples) : byDigest.values()) {
      group.forEach(id -> groups.put(id, group));
    }
  }

  private boolean isHardLinkOf(Id file, Id other) {
    return isActive(file)
        && !getInode(file).equals("000000")
        && getInode(file).equals(getInode(other))
        && getDevice(file).equals(getDevice(other))
        && getBody(file).modifiedMillis() == getBody(other).modifiedMillis();
  }

  private Object getDevice(Id file) {
    return getVolume(file).portable() ? getVolumeId(file) : getVolume(file).host();
  }

  private String getInode(Id file) {
    return getFingerprint(file).substring(SAMPLE_DIGITS, DIGEST_OFFSET);
  }

  private String getFingerprint(Id file) {
    Revision winner = winners.get(new RecordKey(file, Fields.FINGERPRINT));
    return winner != null && winner.contentVersion().equals(getWinner(file).contentVersion())
        ? HexFormat.of().formatHex(winner.body().data())
        : "";
  }

  private boolean isActive(Id file) {
    return !household.retiredDevices().contains(getVolume(file).host());
  }

  private Volume getVolume(Id file) {
    return Objects.requireNonNull(household.volumes().get(getVolumeId(file)));
  }

  private Id getVolumeId(Id entry) {
    return getBody(entry).type() == RecordType.VOLUME
        ? entry
        : getVolumeId(getBody(entry).parent());
  }

  private Body getBody(Id id) {
    return getWinner(id).body();
  }

  private Revision getWinner(Id id) {
    return Objects.requireNonNull(winners.get(RecordKey.ofEntity(id)));
  }
}
