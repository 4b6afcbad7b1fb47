// One process's state while its engine is built anew.
#pragma once

#include <mutex>
#include <unordered_map>

#include "spikemux/run.hpp"

namespace spikemux::launch {

class ItemsInMemory final : public ItemWriter, public ItemReader {
 public:
  void add(SourceId id, ByteView item) override {
    Bytes copy(item.begin(), item.end());
    const std::lock_guard lock(mutex_);
    items_[id] = std::move(copy);
  }
  void read(SourceId id, Bytes& item) override { item = items_.at(id); }
  void set_totals(Totals totals) { totals_ = std::move(totals); }
  Totals totals() const override { return totals_; }

 private:
  std::mutex mutex_;
  std::unordered_map<SourceId, Bytes> items_;
  Totals totals_;
};

}  // namespace spikemux::launch
