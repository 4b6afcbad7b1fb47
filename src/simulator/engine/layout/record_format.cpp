#include "simulator/engine/layout/record_format.hpp"

#include <algorithm>
#include <bit>

#include "simulator/engine/rows/synapse_store.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// A larger table would leave the first-level cache.
constexpr std::size_t largest_palette = 1024;

bool reaches_parrots(const Model& model, NeuronRange targets) {
  const auto first = model.populations.begin() + find_population(model.populations, targets.first);
  const auto last =
      model.populations.begin() + find_population(model.populations, targets.first + targets.size - 1);
  return std::any_of(first, last + 1, [](const Population& each) { return each.model->counts_spikes; });
}

constexpr std::uint32_t sign_bit = 1U << 31;

std::uint32_t bits_of(float value) { return std::bit_cast<std::uint32_t>(value); }

/// See RecordFormat::smallest_whole.
std::uint32_t stored_bits(float size, float smallest_whole) {
  return bits_of(std::max(size, size / 2 + smallest_whole / 2));
}

}  // namespace

std::vector<TypeBounds> bounds_by_type(const Model& model, const RowTypes& row_types) {
  std::vector<TypeBounds> all(row_types.size());
  for (const Projection& projection : model.projections) {
    const ProjectionBounds bounds = bounds_of(model, projection);
    if (bounds.expected_connections == 0) continue;
    TypeBounds& type = all[row_types.of(projection)];
    type.synapses += bounds.expected_connections;
    type.widen_delays(bounds.min_delay, bounds.max_delay);
    type.weights = {std::min(type.weights.low, bounds.weights.low),
                    std::max(type.weights.high, bounds.weights.high)};
    type.reaches_parrots = type.reaches_parrots || reaches_parrots(model, projection.targets);
    if (projection.rule != Rule::from_file && projection.weight.kind == Distribution::Kind::constant) {
      type.given_weights.push_back(static_cast<float>(projection.weight.mean));
      for (const double weight : set_weights_of(projection))
        type.given_weights.push_back(static_cast<float>(weight));
    } else {
      type.weights_are_given = false;
    }
  }
  for (SynapseType type = 0; type < row_types.size(); ++type) {
    std::vector<float>& given = all[type].given_weights;
    std::ranges::sort(given);
    given.erase(std::unique(given.begin(), given.end()), given.end());
    if (const std::optional<SynapseType> late = row_types.late_part_of(type)) {
      all[*late] = all[type];
      all[*late].min_delay = RowTypes::late_delay(model);
      all[type].max_delay = RowTypes::late_delay(model) - 1;
    }
    if (const std::optional<SynapseType> pooled = row_types.pooled_part_of(type)) {
      all[*pooled] = all[type];
      all[*pooled].is_pooled = true;
    }
  }
  return all;
}

void narrow_delays(std::span<const Feed> feeds, std::span<TypeBounds> bounds) {
  for (TypeBounds& type : bounds) {
    type.min_delay = max_step;
    type.max_delay = 0;
  }
  for (const Feed& feed : feeds) bounds[feed.type].widen_delays(feed.delays.first, feed.max_delay);
}

RecordFormat::RecordFormat(const SynapseTypeSpec& type, const TypeBounds& bounds, const InputGrid& grid,
                           const InputGeometry& geometry) {
  target_bits = bounds.is_pooled ? geometry.position_bits() : geometry.target_bits;
  const Step max_delay = std::clamp(bounds.max_delay, geometry.min_delay, geometry.max_delay);
  min_delay = std::clamp(bounds.min_delay, geometry.min_delay, max_delay);
  delay_bits = std::bit_width(max_delay - min_delay);

  const bool effective = !has_trace(type);  // the others' weights are rounded after they have changed
  if (learns(type) || bounds.synapses == 0) {
    weight_bits = 0;
  } else if (bounds.weights_are_given && bounds.given_weights.size() <= largest_palette) {
    for (const float weight : bounds.given_weights)
      palette.push_back(effective ? grid.effective(weight) : weight);
    weight_bits = std::bit_width(palette.size() - 1);
    palette.resize(std::size_t{1} << weight_bits, palette.back());  // so that any bits are a position
  } else if (effective) {
    const auto [low, high] = bounds.weights;
    smallest_whole = static_cast<float>(grid.quantum() * 0x1p23);
    magnitude_offset = stored_bits(grid.effective(std::max({0.0, low, -high})), smallest_whole);
    const float largest = grid.effective(std::max(-low, high));
    sign_mask = low < 0 && high > 0 ? sign_bit : 0;
    common_sign = sign_mask == 0 && low < 0 ? sign_bit : 0;
    weight_bits = std::bit_width((stored_bits(largest, smallest_whole) - magnitude_offset) | 1) +
                  std::popcount(sign_mask);
  } else {
    sign_mask = sign_bit;
    weight_bits = 32;
  }
  bytes = std::max(2U, (target_bits + delay_bits + weight_bits + 7) / 8);
}

void RecordFormat::encode(std::span<const float> weights, std::uint32_t* codes) const {
  if (weight_bits == 0) {
    std::fill_n(codes, weights.size(), 0);
    return;
  }
  const unsigned shift = 32 - weight_bits;
  if (!palette.empty()) {
    std::size_t position = 0;
    for (const float weight : weights) {
      if (weight != palette[position]) {
        position = std::ranges::lower_bound(palette, weight) - palette.begin();
        if (position == palette.size() || palette[position] != weight)
          throw Error("a weight is not among those that its projections give");
      }
      *codes++ = static_cast<std::uint32_t>(position) << shift;
    }
    return;
  }
  const float whole = smallest_whole;  // copies that the stores below cannot alias
  const std::uint32_t offset = magnitude_offset;
  const std::uint32_t sign = sign_mask;
  std::uint32_t used_bits = 0;
  for (std::size_t i = 0; i < weights.size(); ++i) {
    const std::uint32_t magnitude = stored_bits(std::abs(weights[i]), whole) - offset;
    used_bits |= magnitude;
    codes[i] = (bits_of(weights[i]) & sign) | magnitude << shift;
  }
  if (std::bit_width(used_bits) + std::popcount(sign) > weight_bits)
    throw Error("a weight lies outside its projection's bounds");
}

}  // namespace spikemux::sim
