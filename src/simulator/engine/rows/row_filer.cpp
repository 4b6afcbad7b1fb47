#include "simulator/engine/rows/row_filer.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim {
namespace {

constexpr std::uint32_t bin_size = 516;  // no power of two, so that the bins spread over a cache's sets
/// A few dozen huge pages. Tables of fewer than four ranges stay within a processor's list of pages.
constexpr double synapses_per_range = 3e7;
constexpr double most_ranges = 64;

}  // namespace

RowFiler::RowFiler(const Model& model, const InputGrid& grid, const RowTypes& row_types,
                   std::span<const TypeBounds> bounds, double share, bool keeps_types)
    : row_types_(row_types),
      late_delay_(RowTypes::late_delay(model)),
      sources_(model.neurons()),
      keeps_types_(keeps_types),
      bins_(model.synapse_types.size()),
      bin_sources_(bin_size),
      bin_targets_(bin_size),
      bin_weights_(bin_size),
      bin_delays_(bin_size) {
  for (SynapseType type = 0; type < bins_.size(); ++type) {
    const double ranges = std::min(most_ranges, bounds[type].synapses * share / synapses_per_range);
    const std::uint32_t parts = row_types.late_part_of(type) ? 2 : 1;
    if (grid.has_doubles(type) || (ranges < 4 && parts == 1)) continue;
    Bins& bins = bins_[type];
    bins.ranges = std::max(1U, static_cast<std::uint32_t>(ranges));
    bins.sizes.resize(std::size_t{parts} * bins.ranges);
    bins.connections.resize(bins.sizes.size() * bin_size);
  }
}

void RowFiler::file(const ConnectionBatch& batch, const Take& take) {
  const SynapseType row_type = row_types_.of(batch.type);
  Bins& bins = bins_[row_type];
  if (bins.ranges == 0) return take(row_type, batch);
  if (keeps_types_ && bins.model_type != batch.type) empty_bins(row_type, take);
  bins.model_type = batch.type;

  // In place of an array that was not drawn, any other will do.
  const std::uint32_t* targets = (batch.targets.empty() ? batch.sources : batch.targets).data();
  const Step* delays = (batch.delays.empty() ? batch.sources : batch.delays).data();
  const float* weights = batch.weights.empty() ? nullptr : batch.weights.data();
  const std::uint64_t per_source = (std::uint64_t{bins.ranges} << 32) / sources_;
  const std::uint32_t late_bins = row_types_.late_part_of(row_type) ? bins.ranges : 0;
  std::uint32_t* sizes = bins.sizes.data();
  Connection* connections = bins.connections.data();
  for (std::size_t i = 0, late_delay = late_delay_; const SourceId source : batch.sources) {
    const Connection connection = {source, targets[i], weights != nullptr ? weights[i] : 0, delays[i]};
    const auto bin =
        static_cast<std::uint32_t>(source * per_source >> 32) + late_bins * (connection.delay >= late_delay);
    connections[bin * bin_size + sizes[bin]] = connection;
    if (++sizes[bin] == bin_size) [[unlikely]]
      empty_bin(row_type, bin, take);
    ++i;
  }
}

void RowFiler::empty_bin(SynapseType row_type, std::uint32_t bin, const Take& take) {
  Bins& bins = bins_[row_type];
  const std::size_t size = std::exchange(bins.sizes[bin], 0);
  if (size == 0) return;
  for (std::size_t i = 0;
       const Connection each : std::span(&bins.connections[std::size_t{bin} * bin_size], size)) {
    bin_sources_[i] = each.source;
    bin_targets_[i] = each.target;
    bin_weights_[i] = each.weight;
    bin_delays_[i++] = each.delay;
  }
  take(bin < bins.ranges ? row_type : row_types_.late_part_of(row_type).value_or(row_type),
       {bins.model_type,
        {bin_sources_.data(), size},
        {bin_targets_.data(), size},
        {bin_weights_.data(), size},
        {bin_delays_.data(), size}});
}

void RowFiler::empty_bins(SynapseType row_type, const Take& take) {
  for (std::uint32_t bin = 0; bin < bins_[row_type].sizes.size(); ++bin) empty_bin(row_type, bin, take);
}

void RowFiler::finish(const Take& take) {
  for (SynapseType row_type = 0; row_type < bins_.size(); ++row_type) empty_bins(row_type, take);
}

}  // namespace spikemux::sim
