package hometree.harness.identity;

/** The promises about annotations and copies, which docs/promises.md states. */
public enum Promise {
  A1,
  A2,
  A3,
  A4
}
