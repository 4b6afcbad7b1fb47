#include "simulator/model/pair_inputs.hpp"

#include "simulator/model/members.hpp"

namespace spikemux::sim {
namespace {

struct Pairs {
  const Projection& projection;
  std::span<const SourceId> sources;
  std::span<const SourceId> targets;
};

struct PairInput {
  std::string_view name;
  bool is_whole;
  ValueRange (*range)(const Projection&);
  void (*fill)(const Pairs&, double* values);
};

/// Their positions stand in models' digests, so a new one goes last.
constexpr PairInput table[] = {{"source_index", true,
                                [](const Projection& projection) {
                                  return ValueRange{0, source_count(projection) - 1.0};
                                },
                                [](const Pairs& pairs, double* values) {
                                  for (const SourceId source : pairs.sources)
                                    *values++ = source_index(pairs.projection, source);
                                }},
                               {"target_index", true,
                                [](const Projection& projection) {
                                  return ValueRange{0, target_count(projection) - 1.0};
                                },
                                [](const Pairs& pairs, double* values) {
                                  for (const SourceId target : pairs.targets)
                                    *values++ = target_index(pairs.projection, target);
                                }}};

}  // namespace

std::vector<ExpressionInput> pair_inputs(const Projection& projection) {
  std::vector<ExpressionInput> inputs;
  for (const PairInput& each : table) inputs.push_back({each.name, each.range(projection), each.is_whole});
  return inputs;
}

void fill_pair_inputs(const Projection& projection, const Expression& expression, const SourceId* sources,
                      const Sites& sites, std::vector<Column<double>>& columns) {
  const Pairs pairs = {projection, {sources, sites.size}, {sites.neurons.data(), sites.size}};
  for (std::size_t input = 0; input < std::size(table); ++input) {
    if (!expression.reads(input)) continue;
    columns.resize(std::size(table));
    table[input].fill(pairs, columns[input].data());
  }
}

}  // namespace spikemux::sim
