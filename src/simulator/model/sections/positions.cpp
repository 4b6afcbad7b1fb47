#include "simulator/model/sections/positions.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view axis_names[] = {"x", "y", "z"};
// Within these, squares and quotients of lengths are ordinary numbers.
constexpr double longest = 1e30;
constexpr double shortest = 1e-30;

/// Draws go by the place in the population, so that nothing outside its section changes them.
std::uint64_t seed_of_stream(std::uint64_t seed, Stream stream) { return mix(mix(seed) + stream); }

std::vector<double> read_axis(const Field& field, std::uint32_t neurons, const RandomKey& key) {
  std::vector<double> values;
  if (field.node().is_array()) {
    for (const Field& element : field.elements()) values.push_back(read_coordinate(element));
    require_one_for_each(field, values.size(), neurons);
    return values;
  }
  const Distribution distribution = read_distribution(field);
  if (const ValueRange range = range_of(distribution); std::max(-range.low, range.high) > longest)
    field.refuse(fmt::format("{} may lie more than {} from 0, which is the limit", field.key(), longest));
  std::vector<SourceId> places(neurons);
  std::iota(places.begin(), places.end(), 0);
  values.resize(neurons);
  draw(distribution, key, places, values);
  return values;
}

std::optional<Point> read_extent(const Table& table, std::size_t axes) {
  const auto extent = table.find("extent");
  return extent ? std::optional(read_point(*extent, axes, read_length)) : std::nullopt;
}

Points read_points(const Table& table, const Population& population, std::uint64_t seed) {
  const Draws draws = read_draws(table).value_or(Draws{.stream = population.stream});
  if (const auto field = table.find("draws"))
    field->table().allow_only({"seed", "stream", "first_seed", "later_seed"}, "key of positions' draws");
  const std::size_t axes = table.find("z") ? 3 : 2;
  std::vector<double> coordinates(axes * population.neurons.size);
  for (std::uint32_t axis = 0; axis < axes; ++axis) {
    const Field field = table.get(axis_names[axis]);
    if (field.node().is_table() && field.table().find("draws"))
      field.refuse("an axis takes no draws of its own; give them beside x and y");
    const RandomKey key = {seed_of_stream(draws.seed_in_run(seed), draws.stream), Purpose::position, axis};
    const std::vector<double> values = read_axis(field, population.neurons.size, key);
    for (std::size_t place = 0; place < values.size(); ++place)
      coordinates[place * axes + axis] = values[place];
  }
  return {axes, coordinates};
}

Layer read_free(const Table& table, const Population& population, std::uint64_t seed) {
  table.allow_only({"x", "y", "z", "extent", "edge_wrap", "draws"}, "key of positions without a shape");
  Points points = read_points(table, population, seed);
  const std::optional<Point> extent = read_extent(table, points.axes());
  if (extent && !holds(*extent, points.box())) {
    std::vector<double> widths(points.axes());
    for (std::size_t axis = 0; axis < widths.size(); ++axis)
      widths[axis] = points.box()[axis].high - points.box()[axis].low;
    table.get("extent").refuse(
        fmt::format("the positions spread over [{}], so the extent must be larger", fmt::join(widths, ", ")));
  }
  Layer layer = free_layer(std::move(points), extent);
  layer.is_drawn = std::ranges::any_of(axis_names, [&](std::string_view name) {
    const auto field = table.find(name);
    return field && !field->node().is_array() && !field->node().is_number();
  });
  return layer;
}

Layer read_grid(const Table& table, std::uint32_t neurons) {
  table.allow_only({"shape", "extent", "center", "edge_wrap"}, "key of positions with a shape");
  const Field field = table.get("shape");
  const std::size_t axes = field.elements().size();
  if (axes != 2 && axes != 3) field.must_be("an array of 2 or 3 numbers");
  const Point sizes = read_point(field, axes, read_grid_size);
  GridShape shape = {1, 1, 1};
  std::copy_n(sizes.begin(), axes, shape.begin());
  if (const double places = sizes[0] * sizes[1] * shape[2]; places != neurons)
    field.refuse(fmt::format("this shape has {} places, but the population has {} neurons", places, neurons));
  const auto center = table.find("center");
  return grid_layer(axes, shape, read_extent(table, axes), center ? read_point(*center, axes) : Point{});
}

}  // namespace

double read_coordinate(const Field& field) {
  if (std::abs(field.number()) > longest) field.must_be(fmt::format("from {} to {}", -longest, longest));
  return field.number();
}

double read_length(const Field& field) {
  if (field.number() <= 0) field.must_be("above 0");
  if (field.number() < shortest) field.must_be(fmt::format("at least {}", shortest));
  return read_coordinate(field);
}

double read_grid_size(const Field& field) {
  return static_cast<double>(field.whole_number(1, most_positions));
}

Point read_point(const Field& field, std::size_t axes, double (*read)(const Field&)) {
  const std::vector<Field> elements = field.elements();
  if (elements.size() != axes) {
    field.refuse(
        fmt::format("{} has {} numbers, but the positions have {} axes", field.key(), elements.size(), axes));
  }
  Point point = {};
  std::ranges::transform(elements, point.begin(), read);
  return point;
}

std::shared_ptr<const Layer> read_positions(const Table& table, const Population& population,
                                            const Model& model) {
  table.allow_only({"x", "y", "z", "shape", "extent", "center", "edge_wrap", "draws"}, "key of positions");
  std::uint64_t placed = population.neurons.size;
  for (const Population& earlier : model.populations) placed += earlier.layer ? earlier.neurons.size : 0;
  if (placed > most_positions)
    table.refuse(
        fmt::format("this gives positions to {} neurons, and the limit is {}", placed, most_positions));
  Layer layer = table.find("shape") ? read_grid(table, population.neurons.size)
                                    : read_free(table, population, model.seed);
  if (const auto wraps = table.find("edge_wrap")) layer.edge_wrap = wraps->flag();
  return std::make_shared<const Layer>(std::move(layer));
}

std::vector<ExpressionInput> position_inputs(const Population& population) {
  const Layer* layer = population.layer.get();
  std::vector<ExpressionInput> inputs;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    inputs.push_back({axis_names[axis], layer != nullptr ? layer->points.box()[axis] : ValueRange{}});
    if (layer == nullptr || axis >= layer->points.axes())
      inputs.back().unmet_need = "a population whose positions have that axis";
  }
  return inputs;
}

std::vector<double> values_by_position(const Distribution& expression, const Population& population,
                                       std::uint64_t seed, std::uint32_t parameter_key) {
  const Points& points = population.layer->points;
  const RandomKey key = {expression.draws ? seed : seed_of_stream(seed, population.stream),
                         Purpose::neuron_parameter, parameter_key};
  const SourceId first_site = expression.draws ? population.neurons.first : 0;
  std::vector<double> values(population.neurons.size);
  std::vector<Column<double>> inputs(most_axes);
  Sites sites = {};
  Column<double> drawn;
  for (std::size_t first = 0; first < values.size(); first += sites.size) {
    sites.size = std::min(column_capacity, values.size() - first);
    for (std::size_t i = 0; i < sites.size; ++i) {
      sites.neurons[i] = static_cast<SourceId>(first_site + first + i);
      for (std::size_t axis = 0; axis < points.axes(); ++axis) inputs[axis][i] = points.at(first + i, axis);
    }
    draw(expression, key, sites, {}, drawn, inputs);
    std::copy_n(drawn.begin(), sites.size, &values[first]);
  }
  return values;
}

}  // namespace spikemux::sim
