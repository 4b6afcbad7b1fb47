#include "simulator/engine/record_format.hpp"

#include <algorithm>
#include <bit>

#include "simulator/engine/synapse_store.hpp"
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

std::uint32_t bits_of(float value) { return std::bit_cast<std::uint32_t>(value); }

}  // namespace

std::vector<TypeBounds> bounds_by_type(const Model& model, const RowTypes& row_types) {
  std::vector<TypeBounds> all(model.synapse_types.size());
  for (const Projection& projection : model.projections) {
    const ProjectionBounds bounds = bounds_of(model, projection);
    if (bounds.expected_connections == 0) continue;
    TypeBounds& type = all[row_types.of(projection.type)];
    type.synapses += bounds.expected_connections;
    type.min_delay = std::min(type.min_delay, bounds.min_delay);
    type.max_delay = std::max(type.max_delay, bounds.max_delay);
    if (bounds.small_weight > 0) type.small_weight = std::min(type.small_weight, bounds.small_weight);
    type.largest_weight = std::max(type.largest_weight, bounds.largest_weight);
    type.reaches_parrots = type.reaches_parrots || reaches_parrots(model, projection.targets);
    if (projection.rule != Rule::from_file && projection.weight.kind == Distribution::Kind::constant) {
      type.given_weights.push_back(static_cast<float>(projection.weight.mean));
    } else {
      type.weights_are_given = false;
    }
  }
  for (TypeBounds& type : all) {
    std::ranges::sort(type.given_weights);
    type.given_weights.erase(std::unique(type.given_weights.begin(), type.given_weights.end()),
                             type.given_weights.end());
  }
  return all;
}

RecordFormat::RecordFormat(const SynapseTypeSpec& type, const TypeBounds& bounds, const InputGrid& grid,
                           const InputGeometry& geometry)
    : max_delay(std::clamp(bounds.max_delay, geometry.min_delay, geometry.max_delay)) {
  if (geometry.owner_bits > 0) {
    address_bits = geometry.owner_shift + geometry.owner_bits;
  } else {
    const Step min_delay = std::clamp(bounds.min_delay, geometry.min_delay, max_delay);
    address_offset = geometry.address(0, min_delay, 0);
    address_bits = geometry.index_bits + std::bit_width(max_delay - min_delay);
  }

  const bool effective = !has_trace(type);  // the others' weights are rounded after they have changed
  if (learns(type) || bounds.synapses == 0) {
    weight_bits = 0;
  } else if (bounds.weights_are_given && bounds.given_weights.size() <= largest_palette) {
    for (const float weight : bounds.given_weights)
      palette.push_back(effective ? grid.effective(weight) : weight);
    weight_bits = std::bit_width(palette.size() - 1);
    palette.resize(std::size_t{1} << weight_bits, palette.back());  // so that any bits are a position
  } else if (effective) {
    smallest_whole = static_cast<float>(grid.quantum() * 0x1p23);
    magnitude_offset = bits_of(smallest_whole / 2);
    const float largest = std::max(smallest_whole, grid.effective(bounds.largest_weight));
    weight_bits = 1 + std::bit_width(bits_of(largest) - magnitude_offset);
  } else {
    weight_bits = 32;
  }
  bytes = std::max(2U, (address_bits + weight_bits + 7) / 8);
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
  constexpr std::uint32_t sign = 1U << 31;
  const float whole = smallest_whole;  // copies that the stores below cannot alias
  const std::uint32_t offset = magnitude_offset;
  std::uint32_t used_bits = 0;
  for (std::size_t i = 0; i < weights.size(); ++i) {
    const float size = std::abs(weights[i]);
    const std::uint32_t magnitude = bits_of(std::max(size, size / 2 + whole / 2)) - offset;
    used_bits |= magnitude;
    codes[i] = (bits_of(weights[i]) & sign) | magnitude << shift;
  }
  if (used_bits >> (weight_bits - 1) != 0) throw Error("a weight is larger than its projection's bound");
}

}  // namespace spikemux::sim
