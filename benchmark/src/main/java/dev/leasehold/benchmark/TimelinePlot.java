package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.measure.TimelineRecorder.Point;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Draws the timeline of a {@link WorldReport}, from its steady-state phase on, as an SVG document.
 */
public final class TimelinePlot {
  private record Series(String label, ToDoubleFunction<Point> value) {}

  private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#777777");
  private static final int WIDTH = 900;
  private static final int LEFT = 60;
  private static final int RIGHT = WIDTH - 20;
  private static final int PANEL_HEIGHT = 140;
  private static final int PANEL_PITCH = PANEL_HEIGHT + 45;
  private static final int TOP = 60;
  private static final int BOTTOM = TOP + 3 * PANEL_PITCH + PANEL_HEIGHT;

  private final StringBuilder svg = new StringBuilder();
  private final List<Point> points;
  private int panelTop = TOP;

  private TimelinePlot(List<Point> points) {
    this.points = points;
  }

  public static String renderSvg(WorldReport report) {
    double startSecond =
        report.findSteadyStatePhase().map(WorldReport.Phase::startSecond).orElse(0.0);
    List<Point> points =
        report.timeline().stream()
            .filter(point -> point.second() >= Math.floor(startSecond))
            .toList();
    if (points.size() < 2) {
      throw new IllegalArgumentException("the timeline must cover at least 2 s after the warm-up");
    }
    return new TimelinePlot(points).drawDocument(report.listFaultPhases());
  }

  private String drawDocument(List<WorldReport.Phase> faultPhases) {
    svg.append(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 "
            + WIDTH
            + " "
            + (BOTTOM + 30)
            + "' font-family='sans-serif' font-size='12'>\n");
    svg.append("<rect width='100%' height='100%' fill='white'/>\n");
    drawPanel(
        "Command latency (ms)",
        /* isLogarithmic= */ true,
        new Series("p50", selectLatency(Point::commands, LatencySummary::p50Millis)),
        new Series("p99", selectLatency(Point::commands, LatencySummary::p99Millis)),
        new Series("max", selectLatency(Point::commands, LatencySummary::maxMillis)));
    drawPanel(
        "Tick lateness (ms)",
        /* isLogarithmic= */ true,
        new Series(
            "p50", selectLatency(point -> point.usage().tickLateness(), LatencySummary::p50Millis)),
        new Series(
            "p99.9",
            selectLatency(point -> point.usage().tickLateness(), LatencySummary::p999Millis)));
    drawPanel(
        "CPU (cores)",
        /* isLogarithmic= */ false,
        new Series("workers", point -> point.usage().workerCores()),
        new Series("stores", point -> point.usage().storeCores()));
    drawPanel(
        "Resident memory (GiB)",
        /* isLogarithmic= */ false,
        new Series("workers", point -> point.usage().workerGibibytes()),
        new Series("stores", point -> point.usage().storeGibibytes()));
    for (WorldReport.Phase phase : faultPhases) {
      int x = computeX(phase.startSecond());
      svg.append(
          "<path d='M" + x + " 24V" + BOTTOM + "' stroke='black' stroke-dasharray='2 4'/>\n");
      drawText(x, 18, "middle", "black", phase.name());
    }
    long step = Math.max(1, (long) selectStep(points.size() / 2.0));
    for (Point point : points) {
      if (point.second() % step == 0) {
        drawText(
            computeX((double) point.second()),
            BOTTOM + 18,
            "middle",
            "black",
            point.second() + " s");
      }
    }
    return svg.append("</svg>\n").toString();
  }

  private void drawPanel(String title, boolean isLogarithmic, Series... series) {
    // A logarithmic axis starts at 1.
    DoubleUnaryOperator transform = value -> isLogarithmic ? Math.log10(Math.max(1, value)) : value;
    double maxValue =
        Arrays.stream(series)
            .flatMapToDouble(line -> points.stream().mapToDouble(line.value()))
            .filter(Double::isFinite)
            .map(transform)
            .max()
            .orElse(0);
    double step = isLogarithmic ? 1 : selectStep(Math.max(maxValue, 0.1));
    int stepCount = Math.max(1, (int) Math.ceil(maxValue / step));
    for (int index = 0; index <= stepCount; index++) {
      int y = panelTop + PANEL_HEIGHT - PANEL_HEIGHT * index / stepCount;
      BigDecimal label =
          isLogarithmic
              ? BigDecimal.TEN.pow(index)
              : BigDecimal.valueOf(Math.round(index * step * 100), 2);
      svg.append("<path d='M" + LEFT + " " + y + "H" + RIGHT + "' stroke='#ddd'/>\n");
      drawText(LEFT - 6, y + 4, "end", "black", label.stripTrailingZeros().toPlainString());
    }
    drawText(LEFT, panelTop - 10, "start", "black", title);
    for (int index = 0; index < series.length; index++) {
      drawText(
          RIGHT - 60 * (series.length - 1 - index),
          panelTop - 10,
          "end",
          COLORS.get(index),
          series[index].label());
      drawCurve(
          series[index], COLORS.get(index), transform.andThen(value -> value / (stepCount * step)));
    }
    panelTop += PANEL_PITCH;
  }

  /** Leaves a gap where the value is NaN. {@code toFraction} maps values to the panel's height. */
  private void drawCurve(Series series, String color, DoubleUnaryOperator toFraction) {
    svg.append("<path fill='none' stroke-width='1.5' stroke='" + color + "' d='");
    boolean followsGap = true;
    for (Point point : points) {
      double fraction = Math.min(1, toFraction.applyAsDouble(series.value().applyAsDouble(point)));
      if (!Double.isNaN(fraction)) {
        svg.append(
            (followsGap ? "M" : "L")
                + computeX(point.second() + 0.5)
                + " "
                + Math.round(panelTop + PANEL_HEIGHT * (1 - fraction)));
      }
      followsGap = Double.isNaN(fraction);
    }
    svg.append("'><title>" + series.label() + "</title></path>\n");
  }

  /** A second in which nothing ran has no latency, rather than a latency of 0. */
  private static ToDoubleFunction<Point> selectLatency(
      Function<Point, LatencySummary> summary, ToDoubleFunction<LatencySummary> percentile) {
    return point ->
        summary.apply(point).count() == 0
            ? Double.NaN
            : percentile.applyAsDouble(summary.apply(point));
  }

  /**
   * Returns 1, 2 or 5 times a power of ten, which divides {@code range} into five parts at most.
   */
  private static double selectStep(double range) {
    double power = Math.pow(10, Math.floor(Math.log10(range / 5)));
    return IntStream.of(1, 2, 5)
        .mapToDouble(factor -> factor * power)
        .filter(step -> range / step <= 5)
        .findFirst()
        .orElse(10 * power);
  }

  private int computeX(double second) {
    return LEFT + (int) ((RIGHT - LEFT) * (second - points.getFirst().second()) / points.size());
  }

  private void drawText(int x, int y, String anchor, String color, String text) {
    svg.append(
        "<text x='"
            + x
            + "' y='"
            + y
            + "' text-anchor='"
            + anchor
            + "' fill='"
            + color
            + "'>"
            + text
            + "</text>\n");
  }
}
