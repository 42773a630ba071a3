package dev.leasehold.benchmark.measure;

import java.util.stream.Stream;

/** One line of the Prometheus text format. {@code labels} is the text between its braces. */
public record Series(String name, String labels, double value) {
  /** Returns the series of Leasehold, its process and its JVM. */
  static Stream<Series> parseLines(String text) {
    return text.lines()
        .filter(
            line ->
                line.startsWith("leasehold_")
                    || line.startsWith("process_")
                    || line.startsWith("jvm_"))
        .map(Series::parseLine);
  }

  private static Series parseLine(String line) {
    int valueIndex = line.lastIndexOf(' ');
    int braceIndex = line.indexOf('{');
    return new Series(
        line.substring(0, braceIndex < 0 ? valueIndex : braceIndex),
        braceIndex < 0 ? "" : line.substring(braceIndex + 1, valueIndex - 1),
        parseNumber(line.substring(valueIndex + 1)));
  }

  /** Returns "" if the series lacks the label. */
  public String getLabel(String labelName) {
    int start = ("," + labels).indexOf("," + labelName + "=\"");
    if (start < 0) {
      return "";
    }
    start += labelName.length() + 2;
    return labels.substring(start, labels.indexOf('"', start));
  }

  /** Returns the upper bound of a histogram's bucket. */
  public double getUpperBound() {
    return parseNumber(getLabel("le"));
  }

  private static double parseNumber(String text) {
    return Double.parseDouble(text.replace("Inf", "Infinity"));
  }
}
