// A drawing as plain data, and its file formats.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

namespace spikemux::sim {

using Color = std::uint32_t;  ///< 0xRRGGBB

/// In pixels from the top left.
struct Point {
  double x = 0;
  double y = 0;
};

struct Box {
  double left = 0;
  double top = 0;
  double width = 0;
  double height = 0;

  double right() const { return left + width; }
  double bottom() const { return top + height; }
};

struct Boxes {
  std::vector<Box> boxes;
  Color color = 0;
};

struct Line {
  std::vector<Point> points;
  Color color = 0;
  double width = 1;
};

struct Label {
  enum class Anchor { start, middle, end };
  std::string text;  ///< UTF-8 without control characters, shown as it is.
  Point at;          ///< On the baseline.
  Anchor anchor = Anchor::start;
  double size = 12;
  Color color = 0x222222;
};

struct Picture {
  double width = 0;
  double height = 0;
  std::vector<std::variant<Boxes, Line, Label>> shapes;  ///< From back to front.
};

/// Each returns the file's content. PNG and PDF are built only with cairo.
std::string render_svg(const Picture& picture);
std::string render_png(const Picture& picture);
std::string render_pdf(const Picture& picture);

}  // namespace spikemux::sim
