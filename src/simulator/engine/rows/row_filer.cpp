#include "simulator/engine/rows/row_filer.hpp"

namespace spikemux::sim {

std::array<ConnectionBatch, 2> RowFiler::split(const ConnectionBatch& batch) {
  const auto size = static_cast<std::uint32_t>(batch.delays.size());
  places_.resize(std::max<std::size_t>(places_.size(), size));
  // The late ones are listed from the end, and without a branch, which nothing could predict.
  std::uint32_t* places = places_.data();
  std::uint32_t early = 0;
  for (std::uint32_t i = 0, late_delay = late_delay_; i < size; ++i) {
    const std::uint32_t is_early = batch.delays[i] < late_delay ? 1 : 0;
    places[i] = early + ((is_early - 1) & (size - 1 - i));
    early += is_early;
  }
  std::array<ConnectionBatch, 2> parts = {batch, batch};
  const auto deal = [&]<class Value>(std::span<const Value> ConnectionBatch::*array,
                                     std::vector<Value>& dealt) {
    const std::span<const Value> all = batch.*array;
    if (all.empty()) return;
    dealt.resize(std::max(dealt.size(), all.size()));
    Value* out = dealt.data();
    for (std::size_t i = 0; i < all.size(); ++i) out[places[i]] = all[i];
    parts[0].*array = {out, early};
    parts[1].*array = {out + early, size - early};
  };
  deal(&ConnectionBatch::sources, sources_);
  deal(&ConnectionBatch::targets, targets_);
  deal(&ConnectionBatch::weights, weights_);
  deal(&ConnectionBatch::delays, delays_);
  deal(&ConnectionBatch::doubles, doubles_);
  return parts;
}

}  // namespace spikemux::sim
