#include "exchange/tables/lookup/sorted_tables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "exchange/tables/check_id.hpp"

namespace spikemux::tables {

SortedTables::SortedTables(const ExchangeOptions& options, Worker workers)
    : sources_(options.placement.sources()),
      types_(options.synapse_types),
      rows_(workers),
      wanted_(sources_) {}

void SortedTables::add(Worker worker, SynapseType type, Slot synapses, const SourceOf& source_of) {
  check_id("worker", worker, rows_.size());
  check_id("synapse type", type, types_);
  std::vector<SortedRows>& own = rows_[worker];
  const auto place = std::ranges::lower_bound(own, type, {}, &SortedRows::type);
  if (place != own.end() && place->type() == type)
    throw UsageError(fmt::format("worker {} has already called index() for type {}", worker, type));
  if (synapses >= std::numeric_limits<std::uint32_t>::max())
    throw UsageError(fmt::format("worker {} has 2^32 - 1 or more synapses of type {}", worker, type));
  if (synapses > 0)
    own.emplace(place, type, static_cast<std::uint32_t>(synapses), source_of, sources_, wanted_);
}

std::size_t SortedTables::bytes() const {
  std::size_t total = wanted_.words().size_bytes();
  for (const std::vector<SortedRows>& own : rows_) {
    for (const SortedRows& of_type : own) total += sizeof of_type + of_type.bytes();
  }
  return total;
}

}  // namespace spikemux::tables
