#include "simulator/output/figure.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace spikemux::sim {
namespace {

using Anchor = Label::Anchor;

constexpr Color palette[] = {0x1f63a8, 0xd1462f, 0x2a8c55, 0xd98e04, 0x7a4fa3,
                             0x1899a8, 0xc2508f, 0x7d6608, 0x555f6b, 0x86a723};
constexpr Color grid_color = 0xe2e2e2;
constexpr Color frame_color = 0x777777;

constexpr Box raster_box{70, 44, PlottedActivity::columns, 440};
constexpr Box rates_box{70, 554, PlottedActivity::columns, 190};
constexpr double panel_gap = 78;
constexpr double line_height = 18;
constexpr double letter_width = 8;  ///< Generous, since the font is the viewer's.
constexpr std::size_t longest_name = 80;

Color color_of(std::size_t population) { return palette[population % std::size(palette)]; }

/// XML and cairo refuse Unicode's noncharacters: U+FDD0 to U+FDEF, and the last two of each plane.
std::string without_noncharacters(std::string_view text) {
  std::string kept;
  while (!text.empty()) {
    const auto first = static_cast<unsigned char>(text.front());
    const std::string_view letter = text.substr(0, std::max(std::countl_one(first), 1));
    char32_t code = first & (0x7f >> letter.size());
    for (const char byte : letter.substr(1)) code = code << 6 | (byte & 0x3f);
    kept += (code >= 0xfdd0 && code <= 0xfdef) || (code & 0xfffe) == 0xfffe ? "\ufffd" : letter;
    text.remove_prefix(letter.size());
  }
  return kept;
}

std::string shortened(std::string_view text) {
  std::string name = without_noncharacters(text);
  if (name.size() <= longest_name) return name;
  std::size_t end = longest_name;
  while ((name[end] & 0xc0) == 0x80) --end;  // Not within a character.
  return name.substr(0, end) + "\u2026";
}

/// With three or more significant digits, and without an exponent for large values.
std::string figure_text(double value) {
  return value >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
}

/// Round values from `from` to `to`, `most` + 1 at most.
std::vector<double> ticks(double from, double to, int most) {
  const double pitch = round_number_above((to - from) / most);
  std::vector<double> values;
  const auto last = static_cast<std::int64_t>(std::floor(to / pitch + 1e-6));
  for (auto tick = static_cast<std::int64_t>(std::ceil(from / pitch - 1e-6)); tick <= last; ++tick) {
    values.push_back(static_cast<double>(tick) * pitch);
  }
  return values;
}

class Figure {
 public:
  explicit Figure(const PlottedActivity& activity) : activity_(activity) {}

  Picture draw(std::span<const CurvePanel> panels, const WallTime& time) && {
    picture_.shapes.emplace_back();  // The background, once the size is known.
    picture_.width = raster_box.right() + 40;
    draw_raster();
    draw_rates();
    Box box = rates_box;
    for (const CurvePanel& panel : panels) {
      box.top = box.bottom() + panel_gap;
      draw_curves(panel, box);
    }
    const double phases_top = box.bottom() + panel_gap;
    draw_phases(time, phases_top);
    picture_.height = phases_top + line_height * static_cast<double>(time.phases_s.size()) + 16;
    picture_.shapes.front() = Boxes{{{0, 0, picture_.width, picture_.height}}, 0xffffff};
    return std::move(picture_);
  }

 private:
  template <class Shape>
  void add(Shape shape) {
    picture_.shapes.emplace_back(std::move(shape));
  }

  void add_title(std::string text, double top) {
    add(Label{std::move(text), {raster_box.left, top - 12}, Anchor::start, 14});
  }

  /// To the right of the panels. The picture widens to hold it.
  void add_legend(const std::string& text, double middle, Color color) {
    const double left = raster_box.right() + 12;
    picture_.width = std::max(picture_.width, left + letter_width * static_cast<double>(text.size()) + 12);
    add(Label{text, {left, middle + 4}, Anchor::start, 12, color});
  }

  double x_of(double time_ms) const {
    return raster_box.left +
           raster_box.width * (time_ms - activity_.from_ms) / (activity_.to_ms - activity_.from_ms);
  }

  void draw_time_axis(const Box& box) {
    add(Line{{{box.left, box.top},
              {box.right(), box.top},
              {box.right(), box.bottom()},
              {box.left, box.bottom()},
              {box.left, box.top}},
             frame_color});
    for (const double time_ms : ticks(activity_.from_ms, activity_.to_ms, 10)) {
      const double x = x_of(time_ms);
      add(Line{{{x, box.bottom()}, {x, box.bottom() + 4}}, frame_color});
      add(Label{fmt::format("{:.13g}", time_ms), {x, box.bottom() + 17}, Anchor::middle});
    }
    add(Label{"time (ms)", {box.right(), box.bottom() + 34}, Anchor::end});
  }

  /// Neighbouring dots of a row become one box.
  void add_row_dots(std::size_t row, double row_height, std::vector<Box>& dots) const {
    const double height = std::clamp(row_height * 0.8, 1.5, 14.0);
    const double top = raster_box.top + (static_cast<double>(row) + 0.5) * row_height - height / 2;
    bool after_dot = false;
    for (std::size_t column = 0; column < PlottedActivity::columns; ++column) {
      const bool fired = activity_.fired[row * PlottedActivity::columns + column];
      if (fired && after_dot) dots.back().width += 1;
      if (fired && !after_dot)
        dots.push_back({raster_box.left + static_cast<double>(column), top, 1.5, height});
      after_dot = fired;
    }
  }

  /// The names stand beside their rows, moved apart where those are few. Of too many to fit, every so many
  /// are named.
  void name_populations(double row_height) {
    constexpr double pitch = 13;
    constexpr auto most_names = static_cast<std::size_t>(raster_box.height / pitch);
    const std::size_t count = activity_.populations.size();
    const std::size_t stride = count / (most_names + 1) + 1;
    double highest = raster_box.top;
    for (std::size_t index = 0; index < count; index += stride) {
      const PlottedPopulation& population = activity_.populations[index];
      const std::size_t names_below = (count - 1 - index) / stride;
      const double lowest = raster_box.bottom() - pitch * static_cast<double>(names_below);
      const auto half_rows = static_cast<double>(2 * population.first_row + population.rows);
      const double middle = std::max(highest, std::min(raster_box.top + half_rows * row_height / 2, lowest));
      add_legend(shortened(population.name), middle, color_of(index));
      highest = middle + pitch;
    }
  }

  void draw_raster() {
    constexpr std::size_t most_rows = 800;  // Reached only by hundreds of populations.
    const std::size_t row_stride = activity_.rows / most_rows + 1;
    const double row_height = raster_box.height / static_cast<double>(activity_.rows);
    std::uint64_t recorded = 0;
    for (std::size_t index = 0; index < activity_.populations.size(); ++index) {
      const PlottedPopulation& population = activity_.populations[index];
      recorded += population.recorded;
      Boxes dots{{}, color_of(index)};
      for (std::size_t row = population.first_row; row < population.first_row + population.rows; ++row) {
        if (row % row_stride == 0) add_row_dots(row, row_height, dots.boxes);
      }
      add(std::move(dots));
    }
    name_populations(row_height);
    draw_time_axis(raster_box);
    add_title(fmt::format("Spikes of {} of the {} {} neurons, which fired {} times in all{}",
                          (activity_.rows + row_stride - 1) / row_stride, recorded,
                          activity_.are_listed ? "chosen" : "recorded", activity_.spikes,
                          activity_.fewer_until_ms > 0
                              ? fmt::format("; fewer were recorded up to {} ms", activity_.fewer_until_ms)
                              : ""),
              raster_box.top);
  }

  /// As many of the largest as there are colours, in the model's order.
  std::vector<std::size_t> populations_with_curves() const {
    std::vector<std::size_t> indices(activity_.populations.size());
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::stable_sort(indices, std::greater(),
                             [&](std::size_t index) { return activity_.populations[index].recorded; });
    indices.resize(std::min(indices.size(), std::size(palette)));
    std::ranges::sort(indices);
    return indices;
  }

  void draw_rates() {
    const std::vector<std::size_t> shown = populations_with_curves();
    double top_hz = 0;
    for (const std::size_t index : shown) {
      top_hz = std::max(top_hz, 1.05 * std::ranges::max(activity_.populations[index].rate_hz));
    }
    if (top_hz == 0) top_hz = 1;
    const auto y_of = [&](double rate_hz) {
      return rates_box.bottom() - rates_box.height * rate_hz / top_hz;
    };
    for (const double rate_hz : ticks(0, top_hz, 6))
      draw_level(rates_box, y_of(rate_hz), figure_text(rate_hz));
    for (std::size_t place = 0; place < shown.size(); ++place) {
      const PlottedPopulation& population = activity_.populations[shown[place]];
      Line curve{{}, color_of(place), 1.2};
      double start_ms =
          activity_.from_ms + static_cast<double>(population.unrecorded_bins) * activity_.bin_ms;
      for (const double rate_hz : std::span(population.rate_hz).subspan(population.unrecorded_bins)) {
        curve.points.push_back({x_of(start_ms), y_of(rate_hz)});
        start_ms = std::min(start_ms + activity_.bin_ms, activity_.to_ms);
        curve.points.push_back({x_of(start_ms), y_of(rate_hz)});
      }
      const std::string mean =
          curve.points.empty() ? "not recorded" : figure_text(population.mean_rate_hz) + " Hz";
      add_legend(fmt::format("{}: {}", shortened(population.name), mean),
                 rates_box.top + line_height * (static_cast<double>(place) + 0.5), curve.color);
      if (!curve.points.empty()) add(std::move(curve));
    }
    draw_time_axis(rates_box);
    add_title(fmt::format("Rate per neuron (Hz) in bins of {} ms, and its mean{}", activity_.bin_ms,
                          shown.size() < activity_.populations.size()
                              ? fmt::format(", for the {} largest of {} populations", shown.size(),
                                            activity_.populations.size())
                              : ""),
              rates_box.top);
  }

  void draw_curves(const CurvePanel& panel, const Box& box) {
    Curve::LowAndHigh all;
    for (const Curve& curve : panel.curves) {
      for (const Curve::LowAndHigh column : curve.columns)
        all = {std::min(all.low, column.low), std::max(all.high, column.high)};
    }
    if (!std::isfinite(all.high - all.low)) all = {0, 0};
    // Values may be in any units, so only a curve that is 0 throughout gets a fixed margin.
    const double relative = std::max(0.05 * (all.high - all.low), 1e-4 * std::abs(all.low));
    const double margin = relative > 1e-290 ? relative : 1;
    const double bottom = all.low - margin, top = all.high + margin;
    const auto y_of = [&](double value) {
      return box.bottom() - box.height * (value - bottom) / (top - bottom);
    };
    for (const double value : ticks(bottom, top, 6))
      draw_level(box, y_of(value), fmt::format("{:.6g}", value));
    for (std::size_t place = 0; place < panel.curves.size(); ++place) {
      const bool is_mean = panel.ends_with_mean && place + 1 == panel.curves.size();
      Line line{{}, is_mean ? Label().color : color_of(place), is_mean ? 1.6 : 0.8};
      for (std::size_t column = 0; column < PlottedActivity::columns; ++column) {
        const auto [low, high] = panel.curves[place].columns[column];
        if (low <= high) line.points.push_back({box.left + static_cast<double>(column), y_of(high)});
        if (low < high) line.points.push_back({box.left + static_cast<double>(column), y_of(low)});
      }
      if (line.points.size() == 1) line.points.push_back({line.points[0].x - 3, line.points[0].y});
      add_legend(shortened(panel.curves[place].name),
                 box.top + line_height * (static_cast<double>(place) + 0.5), line.color);
      if (!line.points.empty()) add(std::move(line));
    }
    draw_time_axis(box);
    add_title(shortened(panel.title), box.top);
  }

  void draw_level(const Box& box, double y, std::string text) {
    add(Line{{{box.left, y}, {box.right(), y}}, grid_color});
    add(Label{std::move(text), {box.left - 6, y + 4}, Anchor::end});
  }

  void draw_phases(const WallTime& time, double phases_top) {
    if (time.phases_s.empty())
      return add_title("Where the time went is known when the run has ended", phases_top);
    add_title(fmt::format("Where the time went, in the slowest process: {} s per second of model time",
                          figure_text(time.real_time_factor)),
              phases_top);
    double longest_s = 1e-9;
    for (const auto& phase : time.phases_s) longest_s = std::max(longest_s, phase.second);
    const double left = raster_box.left + 120;
    double top = phases_top;
    for (const auto& [name, seconds] : time.phases_s) {
      const Box bar{left, top, (raster_box.right() - left) * std::max(seconds, 0.0) / longest_s, 13};
      add(Label{name, {raster_box.left, top + 11}});
      add(Boxes{{bar}, 0x7d93ab});
      add(Label{seconds < 1e-4 ? "< 0.0001 s" : figure_text(seconds) + " s", {bar.right() + 6, top + 11}});
      top += line_height;
    }
    picture_.width = std::max(picture_.width, raster_box.right() + 90);
  }

  const PlottedActivity& activity_;
  Picture picture_;
};

}  // namespace

Picture draw_figure(const PlottedActivity& activity, std::span<const CurvePanel> panels,
                    const WallTime& time) {
  return Figure(activity).draw(panels, time);
}

}  // namespace spikemux::sim
