package hometree.harness.workload;

import hometree.harness.client.ApiClient;
import java.util.List;

/** The virtual folders of a generated household. */
public final class StandardFolders {
  public static final String PHOTOS_2019 = "/Photos 2019";
  public static final String RECENT_WORK = "/Recent work";
  public static final String ALL_PHOTOS = "/All photos";
  public static final String VIDEOS_BY_YEAR = "/Videos by year";
  public static final List<String> PATHS =
      List.of(PHOTOS_2019, RECENT_WORK, ALL_PHOTOS, VIDEOS_BY_YEAR);

  private StandardFolders() {}

  public static void createFolders(ApiClient client) {
    client.putFolder(PHOTOS_2019, "kind:photo taken:2019");
    client.putFolder(RECENT_WORK, "kind:document modified:past-14d");
    client.putFolder(ALL_PHOTOS, "kind:photo");
    client.putFolder(VIDEOS_BY_YEAR, "kind:video", "year");
  }

  /** Creates {@code folderCount} folders with distinct rules, inside one more root folder. */
  public static void createSubfolders(ApiClient client, int folderCount) {
    client.putFolder("/Selections", "rating:5");
    for (int index = 0; index < folderCount; index++) {
      int year = 2010 + index % 17;
      String rule =
          switch (index % 5) {
            case 0 -> "kind:video taken:%d-%02d".formatted(year, 1 + index % 12);
            case 1 -> "ext:pdf,docx (invoice OR receipt) modified:" + year + " size:>" + index;
            case 2 -> "tag:album-" + index + " OR (rating:>=4 taken:" + year + ")";
            case 3 -> "kind:photo path:beach -name:*" + index + "* taken:" + year;
            default -> "device:nas kind:audio size:>" + (100 + index) + "00KB";
          };
      client.putFolder("/Selections/Selection " + index, rule);
    }
  }
}
