// The items of some of a process's sources, in memory that the system gets back with them.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "spikemux/large_array.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

class HeldItems final : public ItemWriter, public ItemReader {
 public:
  /// Of the sources that `placement` gives to `rank`.
  HeldItems(Placement placement, Rank rank);

  /// Passes over the items of other sources.
  void add(SourceId id, ByteView item) override;
  bool wants(SourceId id) const override { return placement_.rank_of(id) == rank_; }
  void read(SourceId id, Bytes& item) override;
  ByteView of(SourceId id) const;

 private:
  std::span<std::byte> take_room(std::size_t bytes);

  Placement placement_;
  Rank rank_;
  std::vector<ByteView> items_;  // by index
  std::mutex mutex_;
  std::vector<LargeArray<std::byte>> chunks_;
  std::span<std::byte> room_;  // what is left of the last
  std::size_t bytes_ = 0;
};

/// Passes on only the items that are `wanted`.
class ChosenItems final : public ItemWriter {
 public:
  ChosenItems(ItemWriter& items, std::function<bool(SourceId)> wanted)
      : items_(items), wanted_(std::move(wanted)) {}
  void add(SourceId id, ByteView item) override {
    if (wanted_(id)) items_.add(id, item);
  }
  bool wants(SourceId id) const override { return wanted_(id) && items_.wants(id); }

 private:
  ItemWriter& items_;
  std::function<bool(SourceId)> wanted_;
};

}  // namespace spikemux::checkpoint
