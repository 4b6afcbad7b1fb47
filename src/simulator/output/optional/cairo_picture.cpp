#include <cairo-pdf.h>
#include <cairo.h>

#include <algorithm>
#include <memory>

#include "simulator/output/picture.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

using Surface = std::unique_ptr<cairo_surface_t, decltype(&cairo_surface_destroy)>;

constexpr double png_scale = 2;
constexpr double most_pixels = 32767;  ///< Along a side of cairo's images.

void check(cairo_status_t status) {
  if (status != CAIRO_STATUS_SUCCESS) {
    throw Error(std::string("cannot draw the plot: ") + cairo_status_to_string(status));
  }
}

cairo_status_t append(void* file, const unsigned char* bytes, unsigned size) {
  static_cast<std::string*>(file)->append(reinterpret_cast<const char*>(bytes), size);
  return CAIRO_STATUS_SUCCESS;
}

class Painter {
 public:
  explicit Painter(cairo_t* cairo) : cairo_(cairo) {}

  void operator()(const Boxes& shape) const {
    set_color(shape.color);
    for (const Box& box : shape.boxes) cairo_rectangle(cairo_, box.left, box.top, box.width, box.height);
    cairo_fill(cairo_);
  }

  void operator()(const Line& line) const {
    set_color(line.color);
    cairo_set_line_width(cairo_, line.width);
    cairo_set_line_join(cairo_, CAIRO_LINE_JOIN_ROUND);
    for (const Point& point : line.points) cairo_line_to(cairo_, point.x, point.y);
    cairo_stroke(cairo_);
  }

  void operator()(const Label& label) const {
    set_color(label.color);
    cairo_set_font_size(cairo_, label.size);
    cairo_text_extents_t extents;
    cairo_text_extents(cairo_, label.text.c_str(), &extents);
    cairo_move_to(cairo_, label.at.x - extents.x_advance * static_cast<int>(label.anchor) / 2, label.at.y);
    cairo_show_text(cairo_, label.text.c_str());
    cairo_new_path(cairo_);
  }

 private:
  void set_color(Color color) const {
    cairo_set_source_rgb(cairo_, (color >> 16) / 255.0, (color >> 8 & 0xff) / 255.0, (color & 0xff) / 255.0);
  }

  cairo_t* cairo_;
};

void paint(const Picture& picture, const Surface& surface, double scale) {
  const std::unique_ptr<cairo_t, decltype(&cairo_destroy)> cairo(cairo_create(surface.get()), &cairo_destroy);
  cairo_scale(cairo.get(), scale, scale);
  cairo_select_font_face(cairo.get(), "sans-serif", CAIRO_FONT_SLANT_NORMAL, CAIRO_FONT_WEIGHT_NORMAL);
  for (const auto& shape : picture.shapes) std::visit(Painter(cairo.get()), shape);
  check(cairo_status(cairo.get()));
}

}  // namespace

std::string render_png(const Picture& picture) {
  const double scale = std::min(png_scale, most_pixels / picture.height);
  if (scale < 1)
    throw InputError("the run has too many recorders for a PNG; plot to .svg or .pdf, or one --population");
  std::string file;
  const Surface surface(
      cairo_image_surface_create(CAIRO_FORMAT_RGB24, static_cast<int>(picture.width * scale),
                                 static_cast<int>(picture.height * scale)),
      &cairo_surface_destroy);
  paint(picture, surface, scale);
  check(cairo_surface_write_to_png_stream(surface.get(), append, &file));
  return file;
}

std::string render_pdf(const Picture& picture) {
  std::string file;
  const Surface surface(cairo_pdf_surface_create_for_stream(append, &file, picture.width, picture.height),
                        &cairo_surface_destroy);
  paint(picture, surface, 1);
  cairo_surface_finish(surface.get());
  check(cairo_surface_status(surface.get()));
  return file;
}

}  // namespace spikemux::sim
