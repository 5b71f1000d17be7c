package hometree.cli;

/** The result of one check of {@code doctor}. */
record Diagnosis(Level level, String check, String detail) {
  enum Level {
    OK,
    WARNING,
    FAILED
  }
}
