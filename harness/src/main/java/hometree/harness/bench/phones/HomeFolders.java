package hometree.harness.bench.phones;

import hometree.harness.client.ApiClient;
import hometree.harness.workload.StandardFolders;
import java.util.List;
import java.util.SplittableRandom;

/** The rule folders of the scenario {@code home}. Half have shapes that no warm-up uses. */
final class HomeFolders {
  private static final List<String> WORDS =
      List.of("übersicht", "été", "niño", "łódź", "фото", "αθήνα", "写真", "résumé", "café", "img");

  private HomeFolders() {}

  static void createFolders(ApiClient client, int folderCount, long seed) {
    StandardFolders.createFolders(client);
    StandardFolders.createSubfolders(client, folderCount / 2 - StandardFolders.PATHS.size() - 1);
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < folderCount / 2; index++) {
      client.putFolder("/Selections/Sélection " + index + "b", createRule(index, random));
    }
  }

  private static String createRule(int index, SplittableRandom random) {
    String word = WORDS.get(random.nextInt(WORDS.size()));
    int year = random.nextInt(2010, 2026);
    int number = random.nextInt(10, 100);
    return switch (index % 10) {
      case 0 -> "name:*%d?%d.*".formatted(number, random.nextInt(10));
      case 1 -> "kind:document name:%s*%d* -draft".formatted(word, number);
      case 2 -> "%s taken:%d-%02d".formatted(word, year, 1 + number % 12);
      case 3 -> "tag:trip%d-%d OR note:%s%d".formatted(number % 8, index % 3, word, number);
      case 4 -> "device:laptop ext:jpg,mov size:%dMB..%dMB".formatted(number, number + 1);
      case 5 -> "path:zürich modified:%d -kind:photo".formatted(year);
      case 6 -> "under:/Devices/nas/files/Music modified:%d size:<%d00KB".formatted(year, number);
      case 7 -> "kind:document (tax OR pension) modified:past-%dd".formatted(number);
      case 8 -> "kind:photo taken:%d-%02d-%02d".formatted(year, 1 + number % 12, 1 + number % 28);
      default -> "ext:py,go %d%d -path:test".formatted(number, year % 100);
    };
  }
}
