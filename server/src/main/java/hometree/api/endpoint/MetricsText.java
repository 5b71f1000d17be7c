package hometree.api.endpoint;

/** Builds a document in the Prometheus text format, version 0.0.4. */
public final class MetricsText {
  private final StringBuilder text = new StringBuilder();

  public static String formatLabel(String name, String value) {
    String escaped = value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
    return name + "=\"" + escaped + "\"";
  }

  /** Starts a metric; its samples must follow. */
  public void addFamily(String name, String type, String help) {
    text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type));
  }

  /** Adds a sample. {@code labels} is empty or results of {@link #formatLabel} joined by commas. */
  public void addSample(String name, String labels, Number value) {
    text.append(name).append(labels.isEmpty() ? "" : "{" + labels + "}");
    text.append(' ').append(value).append('\n');
  }

  public void addGauge(String name, String help, Number value) {
    addFamily(name, "gauge", help);
    addSample(name, "", value);
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
