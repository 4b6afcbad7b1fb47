#include "simulator/engine/rows/row_filer.hpp"

namespace spikemux::sim {

ConnectionBatch RowFiler::select(const ConnectionBatch& batch, bool late) {
  chosen_.resize(std::max(chosen_.size(), batch.delays.size()));
  std::uint32_t* chosen = chosen_.data();
  std::size_t size = 0;
  for (std::uint32_t i = 0, late_delay = late_delay_; i < batch.delays.size(); ++i) {
    chosen[size] = i;  // without a branch, which nothing could predict
    size += (batch.delays[i] >= late_delay) == late ? 1 : 0;
  }
  const auto pick = [=]<class Value>(std::span<const Value> all, std::vector<Value>& some) {
    if (all.empty()) return all;
    some.resize(std::max(some.size(), size));
    Value* out = some.data();
    for (std::size_t i = 0; i < size; ++i) out[i] = all[chosen[i]];
    return std::span<const Value>(out, size);
  };
  return {batch.type,
          pick(batch.sources, sources_),
          pick(batch.targets, targets_),
          pick(batch.weights, weights_),
          pick(batch.delays, delays_),
          pick(batch.doubles, doubles_)};
}

}  // namespace spikemux::sim
