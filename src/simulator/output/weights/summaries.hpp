// Sums up any number of weights as CSV, on all cores. No digit depends on how many cores there are.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/weight_choice.hpp"

namespace spikemux::sim {

/// As the user has typed it.
struct WeightSummary {
  std::optional<std::uint32_t> bins;  ///< For a histogram.
  std::optional<std::string> range;   ///< LOW,HIGH
  bool has_means = false;
  std::vector<std::string> groups;  ///< NAME=IDS
};

/// With NumPy's bins. It scans twice if neither the request nor the type's bounds give their range.
/// It asks for the type only once it has checked the request.
void export_weight_histogram(const std::function<SynapseTypeSpec()>& type_as_saved,
                             const WeightSummary& request, const WeightScan& scan,
                             const std::filesystem::path& output);

/// A row for each pair of groups that has a synapse. The neurons that are in none of `groups` count as their
/// population.
void export_weight_means(const Model& model, std::span<const std::string> groups, const WeightScan& scan,
                         const std::filesystem::path& output);

}  // namespace spikemux::sim
