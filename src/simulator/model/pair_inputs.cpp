#include "simulator/model/pair_inputs.hpp"

#include "simulator/model/members.hpp"

namespace spikemux::sim {
namespace {

enum class Kind { source_index, target_index, distance, apart, displacement, source_at, target_at };

struct PairInput {
  std::string_view name;
  Kind kind;
  std::size_t axis = 0;

  bool is_index() const { return kind == Kind::source_index || kind == Kind::target_index; }
};

/// Their positions stand in models' digests, so a new one goes last.
constexpr PairInput table[] = {{"source_index", Kind::source_index},
                               {"target_index", Kind::target_index},
                               {"distance", Kind::distance},
                               {"distance_x", Kind::apart, 0},
                               {"distance_y", Kind::apart, 1},
                               {"distance_z", Kind::apart, 2},
                               {"displacement_x", Kind::displacement, 0},
                               {"displacement_y", Kind::displacement, 1},
                               {"displacement_z", Kind::displacement, 2},
                               {"source_x", Kind::source_at, 0},
                               {"source_y", Kind::source_at, 1},
                               {"source_z", Kind::source_at, 2},
                               {"target_x", Kind::target_at, 0},
                               {"target_y", Kind::target_at, 1},
                               {"target_z", Kind::target_at, 2}};

ValueRange range_of(const PairInput& input, const Projection& projection, const Geometry& geometry,
                    const Separation& separation) {
  switch (input.kind) {
    case Kind::source_index:
      return {0, source_count(projection) - 1.0};
    case Kind::target_index:
      return {0, target_count(projection) - 1.0};
    case Kind::distance:
      return separation.distance;
    case Kind::apart:
      return separation.apart[input.axis];
    case Kind::displacement:
      return separation.displacement[input.axis];
    case Kind::source_at:
      return geometry.sources.points->box()[input.axis];
    case Kind::target_at:
      break;
  }
  return geometry.targets.points->box()[input.axis];
}

void fill_index(Kind kind, const Projection& projection, const Pairs& pairs, double* values) {
  if (kind == Kind::source_index) {
    for (const SourceId source : pairs.sources) *values++ = source_index(projection, source);
  } else {
    for (const SourceId target : pairs.targets) *values++ = target_index(projection, target);
  }
}

void fill_spatial(const PairInput& input, const Geometry& geometry, const Pairs& pairs,
                  Column<double>& values) {
  if (input.kind == Kind::distance) {
    geometry.distances(pairs, values);
  } else if (input.kind == Kind::apart || input.kind == Kind::displacement) {
    geometry.displacements(pairs, input.axis, values);
    if (input.kind == Kind::apart) operate(Operation::abs, pairs.sources.size(), values, 0);
  } else {
    const bool of_source = input.kind == Kind::source_at;
    const Located& located = of_source ? geometry.sources : geometry.targets;
    std::ranges::transform(of_source ? pairs.sources : pairs.targets, values.begin(),
                           [&](SourceId neuron) { return located.at(neuron, input.axis); });
  }
}

}  // namespace

std::vector<ExpressionInput> pair_inputs(const Projection& projection, const Geometry& geometry,
                                         const Separation& separation) {
  std::vector<ExpressionInput> inputs;
  inputs.reserve(std::size(table));
  for (const PairInput& each : table) {
    inputs.push_back({each.name, range_of(each, projection, geometry, separation), each.is_index()});
    if (!each.is_index() && each.axis >= geometry.axes())
      inputs.back().unmet_need = geometry.axes() == 0 ? need_of_positions : "positions with a z";
  }
  return inputs;
}

bool reads_positions(const Expression& expression) {
  for (std::size_t input = 0; input < std::size(table); ++input) {
    if (expression.reads(input) && !table[input].is_index()) return true;
  }
  return false;
}

void fill_pair_inputs(const Projection& projection, const Geometry* geometry, const Expression& expression,
                      const Pairs& pairs, std::vector<Column<double>>& columns) {
  for (std::size_t input = 0; input < std::size(table); ++input) {
    if (!expression.reads(input)) continue;
    columns.resize(std::max(columns.size(), input + 1));
    table[input].is_index() ? fill_index(table[input].kind, projection, pairs, columns[input].data())
                            : fill_spatial(table[input], *geometry, pairs, columns[input]);
  }
}

}  // namespace spikemux::sim
