#include <fmt/format.h>

#include <cmath>

#include "simulator/output/picture.hpp"

namespace spikemux::sim {
namespace {

/// Few digits keep a raster's file small.
double rounded(double pixels) { return std::round(pixels * 100) / 100; }

std::string escaped(std::string_view text) {
  std::string xml;
  for (const char letter : text) {
    switch (letter) {
      case '&':
        xml += "&amp;";
        break;
      case '<':
        xml += "&lt;";
        break;
      case '>':
        xml += "&gt;";
        break;
      default:
        xml += letter;
    }
  }
  return xml;
}

class SvgWriter {
 public:
  explicit SvgWriter(std::string& svg) : out_(std::back_inserter(svg)) {}

  void operator()(const Boxes& shape) {
    constexpr std::size_t boxes_per_path = 4096;  // XML parsers limit an attribute's length.
    for (std::size_t first = 0; first < shape.boxes.size(); first += boxes_per_path) {
      fmt::format_to(out_, "<path fill=\"#{:06x}\" d=\"", shape.color);
      for (std::size_t at = first; at < std::min(first + boxes_per_path, shape.boxes.size()); ++at) {
        const Box& box = shape.boxes[at];
        fmt::format_to(out_, "M{0} {1}h{2}v{3}h-{2}z", rounded(box.left), rounded(box.top),
                       rounded(box.width), rounded(box.height));
      }
      fmt::format_to(out_, "\"/>\n");
    }
  }

  void operator()(const Line& line) {
    fmt::format_to(out_,
                   "<polyline fill=\"none\" stroke=\"#{:06x}\" stroke-width=\"{}\" "
                   "stroke-linejoin=\"round\" points=\"",
                   line.color, line.width);
    for (const Point& point : line.points) fmt::format_to(out_, "{},{} ", rounded(point.x), rounded(point.y));
    fmt::format_to(out_, "\"/>\n");
  }

  void operator()(const Label& label) {
    constexpr std::string_view anchors[] = {"start", "middle", "end"};
    fmt::format_to(out_,
                   "<text x=\"{}\" y=\"{}\" font-size=\"{}\" fill=\"#{:06x}\" text-anchor=\"{}\">{}</text>\n",
                   rounded(label.at.x), rounded(label.at.y), label.size, label.color,
                   anchors[static_cast<int>(label.anchor)], escaped(label.text));
  }

 private:
  std::back_insert_iterator<std::string> out_;
};

}  // namespace

std::string render_svg(const Picture& picture) {
  std::string svg = fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{0}\" height=\"{1}\" viewBox=\"0 0 {0} {1}\" "
      "font-family=\"sans-serif\">\n",
      picture.width, picture.height);
  for (const auto& shape : picture.shapes) std::visit(SvgWriter(svg), shape);
  return svg + "</svg>\n";
}

}  // namespace spikemux::sim
