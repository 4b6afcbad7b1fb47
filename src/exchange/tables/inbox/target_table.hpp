// Compression::off's table at the sender: for each of its sources, every row that any process has for it.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/lookup/tables.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::tables {

struct Target {
  std::uint32_t row;
  std::uint16_t thread;
  std::uint16_t rank;
};
static_assert(sizeof(Target) == 8 && max_threads <= 65536 && max_processes <= 65536);

class TargetTable {
 public:
  /// A process announces at most about this many rows at a time, which bounds the memory for it.
  static constexpr std::uint64_t rows_per_round = 1 << 19;

  TargetTable() = default;
  /// Collective. Each process announces the rows of its `tables`, which are per thread, to their senders.
  TargetTable(const Tables& tables, const Placement& placement, Communicator& communicator);

  /// `index` is that of a source among this process's.
  std::span<const Target> of(std::uint32_t index) const {
    return {targets_.data() + first_[index], targets_.data() + first_[index + 1]};
  }
  const void* address_of(std::uint32_t index) const { return &first_[index]; }
  std::size_t bytes() const { return first_.size() * sizeof(std::size_t) + targets_.bytes(); }

 private:
  void count(std::span<const Parcel> parcels);
  Digest file(const Parcel& parcel, Rank own_rank);
  void check_index(std::uint64_t index, Rank asker) const;

  std::vector<std::size_t> first_;  // by index; while filing, each source's cursor lies one further on
  LargeArray<Target> targets_;
};

}  // namespace spikemux::tables
