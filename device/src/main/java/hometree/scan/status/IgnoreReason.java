package hometree.scan.status;

/** Why an entry is left out of the tree. */
public enum IgnoreReason {
  APPLICATION_STATE("credentials and application state"),
  CLUTTER("caches, trash and temporary files"),
  SNAPSHOT("snapshots"),
  IGNORE_FILE("matched by a .hometreeignore"),
  EXCLUDED("excluded by `hometree volume exclude`"),
  FOREIGN_MOUNT("network, cloud and virtual mounts"),
  HOMETREE("hometree's state directories and mounts");

  private final String description;

  IgnoreReason(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
