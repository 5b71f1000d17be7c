package hometree.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.drew.imaging.ImageMetadataReader;
import com.drew.metadata.exif.ExifSubIFDDirectory;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
  private static final VolumeSpec SPEC =
      new VolumeSpec(7, 100_000, 1_800_000_000L, false, List.of(), ChurnKind.MIXED);

  @Test
  void generatesUnevenDirectoriesAndRepeatedNames() {
    List<GeneratedFile> files = listFiles(VolumeModel.build(SPEC));
    Map<Integer, Integer> directorySizes = new HashMap<>();
    Map<String, Integer> nameCounts = new HashMap<>();
    for (GeneratedFile file : files) {
      directorySizes.merge(file.directory(), 1, Integer::sum);
      nameCounts.merge(file.name(), 1, Integer::sum);
    }
    List<Integer> sortedSizes = directorySizes.values().stream().sorted().toList();

    assertThat(files).hasSize(100_000);
    assertThat(sortedSizes.get(sortedSizes.size() / 2)).isBetween(5, 15);
    assertThat(sortedSizes.getLast()).isEqualTo(10_000);
    assertThat(files.stream().filter(file -> nameCounts.get(file.name()) > 1).count())
        .isBetween(20_000L, 40_000L);
    assertThat(files.stream().mapToLong(GeneratedFile::size).average().orElseThrow())
        .isBetween(10e6, 17e6);
  }

  @Test
  void generatesRandomNamesAndCaptureTimesThatDifferFromMtimes() {
    List<GeneratedFile> files = listFiles(VolumeModel.build(SPEC));
    Pattern randomName = Pattern.compile("[\\p{XDigit}-]{32,40}\\.\\w+");

    assertThat(files.stream().filter(file -> randomName.matcher(file.name()).matches()).count())
        .isBetween(18_000L, 22_000L);
    assertThat(files)
        .filteredOn(file -> file.kind() == FileKind.PHOTO)
        .isNotEmpty()
        .noneMatch(file -> file.modifiedMillis() / 1000 == file.takenSeconds());
  }

  @Test
  void churnChangesExactlyTheRequestedNumberOfFilesAndKeepsPathsDistinct() {
    VolumeSpec spec = SPEC.withChurnRound(30_000);
    VolumeModel before = VolumeModel.build(spec);
    VolumeModel after = VolumeModel.build(spec.withChurnRound(50_000));
    Set<String> paths = new HashSet<>();
    after.forEachFile(file -> paths.add(after.getFilePath(file).toLowerCase(Locale.ROOT)));

    assertThat(
            IntStream.range(0, after.getFileIndexLimit())
                .filter(index ->
                    (before.containsFile(index) && after.containsFile(index))
                        ? !before.getFile(index).equals(after.getFile(index))
                        : before.containsFile(index) != after.containsFile(index))
                .count())
        .isEqualTo(50_000);
    assertThat(paths).hasSize(after.getFileCount());
  }

  @Test
  void realVolumeHoldsTheModelsFilesAfterChurn(@TempDir Path directory) throws Exception {
    RealVolume volume = RealVolume.create(directory, VolumeSpec.ofSize(3, 400));
    volume.applyChurn(300);
    List<String> diskFiles = new ArrayList<>();
    volume.getExpectedListing("").forEachFile(f -> diskFiles.add(f.path() + f.modifiedMillis()));
    VolumeModel model = volume.getModel();
    GeneratedFile photo = findPhoto(model);
    byte[] jpeg = Files.readAllBytes(volume.resolveFile(photo));

    assertThat(diskFiles)
        .containsExactlyInAnyOrderElementsOf(
            listFiles(model).stream().map(f -> model.getFilePath(f) + f.modifiedMillis()).toList());
    assertThat(ImageIO.read(new ByteArrayInputStream(jpeg)).getWidth()).isEqualTo(224);
    assertThat(readTakenSeconds(jpeg)).isEqualTo(photo.takenSeconds());
  }

  @Test
  void syntheticContentHasACaptureDateAndIsIndependentOfTheReadSize() throws Exception {
    GeneratedFile photo = findPhoto(VolumeModel.build(SPEC));
    FileContent content = new FileContent(photo);
    ByteBuffer whole = ByteBuffer.allocate(1_300);
    content.readBytes(whole, 0);
    ByteBuffer pieces = ByteBuffer.allocate(1_300);
    for (int position = 0; position < 1_300; position += 13) {
      content.readBytes(pieces.limit(position + 13), position);
    }

    assertThat(pieces.array()).isEqualTo(whole.array());
    assertThat(readTakenSeconds(whole.array())).isEqualTo(photo.takenSeconds());
    assertThat(content.readBytes(whole.clear(), photo.size() - 5)).isEqualTo(5);
    assertThat(content.readBytes(whole.clear(), photo.size())).isEqualTo(-1);
  }

  @Test
  void plansTheReferenceHousehold() {
    List<DevicePlan> plans = DevicePlan.planHousehold(14, 3_000_000, 1);

    assertThat(plans.stream().mapToInt(plan -> plan.volume().fileCount()).sum())
        .isEqualTo(3_000_000);
    assertThat(plans.getFirst().volume().fileCount()).isBetween(1_500_000, 1_500_020);
    assertThat(plans).filteredOn(plan -> plan.deviceClass() == DeviceClass.PHONE).hasSize(6);
    assertThat(plans).filteredOn(plan -> plan.deviceClass() == DeviceClass.LAPTOP).hasSize(4);
    assertThat(plans).extracting(DevicePlan::name).hasSize(14).doesNotHaveDuplicates();
  }

  private static List<GeneratedFile> listFiles(VolumeModel model) {
    List<GeneratedFile> files = new ArrayList<>();
    model.forEachFile(files::add);
    return files;
  }

  private static GeneratedFile findPhoto(VolumeModel model) {
    return listFiles(model).stream().filter(f -> f.kind() == FileKind.PHOTO).findFirst().get();
  }

  @SuppressWarnings("JavaUtilDate")
  private static long readTakenSeconds(byte[] jpeg) throws Exception {
    return ImageMetadataReader.readMetadata(new ByteArrayInputStream(jpeg))
        .getFirstDirectoryOfType(ExifSubIFDDirectory.class)
        .getDateOriginal(TimeZone.getTimeZone("UTC"))
        .toInstant()
        .getEpochSecond();
  }
}
