#include "simulator/model/sections/masks.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "simulator/model/sections/positions.hpp"

namespace spikemux::sim {
namespace {

void read_angles(const Table& table, Names keys, Mask& mask) {
  keys.emplace_back("azimuth_angle");
  if (mask.axes == most_axes) keys.emplace_back("polar_angle");
  table.allow_only(keys);
  if (const auto angle = table.find("azimuth_angle")) mask.azimuth = Angle::of_degrees(angle->number());
  if (const auto angle = table.find("polar_angle")) mask.polar = Angle::of_degrees(angle->number());
}

void read_box(const Table& table, Mask& mask) {
  read_angles(table, {"lower_left", "upper_right"}, mask);
  const Point low = read_point(table.get("lower_left"), mask.axes);
  const Point high = read_point(table.get("upper_right"), mask.axes);
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    if (axis < mask.axes && high[axis] <= low[axis])
      table.get("upper_right").refuse("upper_right must be above lower_left along every axis");
    mask.sides[axis] = {low[axis], high[axis]};
  }
}

void read_ball(const Table& table, Mask& mask) {
  table.allow_only({"radius", "anchor"});
  mask.shape = Mask::Shape::ball;
  mask.radius = read_length(table.get("radius"));
}

void read_ring(const Table& table, Mask& mask) {
  table.allow_only({"inner_radius", "outer_radius", "anchor"});
  mask.shape = Mask::Shape::ring;
  mask.radius = read_length(table.get("outer_radius"));
  mask.inner_radius = table.get("inner_radius").number();
  if (mask.inner_radius < 0 || mask.inner_radius >= mask.radius)
    table.get("inner_radius").must_be(fmt::format("at least 0 and below outer_radius ({})", mask.radius));
}

void read_ellipsoid(const Table& table, Mask& mask) {
  constexpr std::string_view diameters[] = {"major_axis", "minor_axis", "polar_axis"};
  Names keys(diameters, diameters + mask.axes);
  keys.emplace_back("anchor");
  read_angles(table, keys, mask);
  mask.shape = Mask::Shape::ellipsoid;
  for (std::size_t axis = 0; axis < mask.axes; ++axis)
    mask.diameters[axis] = read_length(table.get(keys[axis]));
  if (mask.diameters[1] > mask.diameters[0])
    table.get("minor_axis").must_be(fmt::format("at most major_axis ({})", mask.diameters[0]));
}

struct Form {
  std::string_view name;
  std::size_t axes;
  void (*read)(const Table&, Mask&);  ///< Null for a grid, which fits any number of axes.
};

constexpr Form forms[] = {
    {"rectangular", 2, read_box},       {"circular", 2, read_ball}, {"doughnut", 2, read_ring},
    {"elliptical", 2, read_ellipsoid},  {"box", 3, read_box},       {"spherical", 3, read_ball},
    {"ellipsoidal", 3, read_ellipsoid}, {"grid", 0, nullptr}};

const Form& read_form(const Table& table) {
  Names keys = {"anchor"};
  for (const Form& form : forms) keys.push_back(form.name);
  table.allow_only(keys, "key of a mask");
  const auto is_given = [&](const Form& form) { return table.find(form.name).has_value(); };
  if (std::ranges::count_if(forms, is_given) != 1)
    table.refuse(
        fmt::format("a mask needs exactly one of {}", fmt::join(keys.begin() + 1, keys.end(), ", ")));
  return *std::ranges::find_if(forms, is_given);
}

double read_grid_offset(const Field& field) {
  if (field.number() != std::floor(field.number()))
    field.must_be("a whole number of neurons for a grid mask");
  return read_coordinate(field);
}

}  // namespace

Mask read_mask(const Table& table, const Layer& layer, bool may_be_oversized) {
  const Form& form = read_form(table);
  const Table own = table.get(form.name).table();
  const auto anchor = table.find("anchor");
  Mask mask = {.axes = layer.points.axes()};
  bool fits = true;
  if (form.read == nullptr) {
    if (!layer.shape) own.refuse("a grid mask must be laid on a population whose positions have a shape");
    own.allow_only({"shape"});
    const Point shape = read_point(own.get("shape"), mask.axes, read_grid_size);
    mask = Mask::of_grid(layer, shape, anchor ? read_point(*anchor, mask.axes, read_grid_offset) : Point{});
    fits = std::ranges::equal(shape, *layer.shape, std::less_equal());
  } else {
    if (form.axes != mask.axes)
      own.refuse(fmt::format("{} is a mask with {} axes, but the positions have {}", form.name, form.axes,
                             mask.axes));
    form.read(own, mask);
    if (const auto center = own.find("anchor")) mask.center = read_point(*center, mask.axes);
    if (anchor) mask.anchor = read_point(*anchor, mask.axes);
    fits = std::ranges::equal(mask.box(), layer.extent, [](ValueRange side, double extent) {
      return extent == 0 || side.high - side.low <= extent;
    });
  }
  if (!fits && layer.edge_wrap && !may_be_oversized) {
    table.refuse(
        "this mask is wider than the extent around which it wraps, so it may hold a neuron twice; make it "
        "smaller, or set allow_oversized_mask = true");
  }
  return mask;
}

}  // namespace spikemux::sim
