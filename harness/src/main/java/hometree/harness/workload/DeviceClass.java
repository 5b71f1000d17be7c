package hometree.harness.workload;

import java.util.Locale;

/** The classes of devices in the reference household. Tablets count as phones. */
public enum DeviceClass {
  LAPTOP(14),
  DESKTOP(15),
  NAS(0),
  DRIVE(8),
  PHONE(2);

  /** All the memory of a phone, page cache included. */
  public static final int PHONE_MEMORY_MEBIBYTES = 512;

  /** The relative share of the files that are not on the NAS. */
  final int fileWeight;

  DeviceClass(int fileWeight) {
    this.fileWeight = fileWeight;
  }

  /** Returns the name used in device names and results. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
