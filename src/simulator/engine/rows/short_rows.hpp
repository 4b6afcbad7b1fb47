// Copies the records of rows with few synapses side by side, so that they fill vectors.
//
// It reads hardly past a row's end, and has no branch that depends on a usual row's length.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>

#include "simulator/engine/rows/synapse_store.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

class ShortRows {
 public:
  /// Judges by the first few.
  static bool suit(std::span<const RowSpike> rows) {
    constexpr std::size_t sample = 8, longest_mean = 6;
    std::size_t synapses = 0;
    for (const RowSpike& row : rows.first(std::min(sample, rows.size()))) synapses += row.count;
    return synapses <= longest_mean * std::min(sample, rows.size());
  }

  ShortRows(const SynapseStore& store, std::span<const RowSpike> rows)
      : store_(store), row_(rows.data()), fetched_(row_), end_(rows.data() + rows.size()) {}

  /// Copies some more, and returns their number: 0 after the last.
  [[gnu::always_inline]] std::uint32_t next() {
    const std::byte* records = store_.record(0);  // copies that the stores below cannot alias
    const std::size_t bytes = store_.record_bytes();
    const RowSpike* row = row_;
    // The processor looks up several pages at once only if the prefetches come back to back.
    const std::span unfetched(fetched_, row + std::min(lead, end_ - row));
    for (const RowSpike& ahead : unfetched) fetch(records, bytes, ahead);
    fetched_ += unfetched.size();
    std::size_t size = 0;
    for (const RowSpike* end = end_; row != end && size < batch; ++row) {
      const RowSpike own = *row;
      const std::byte* from = records + own.first * bytes;
      std::byte* to = &records_[size * bytes];
      if (own.count > longest) [[unlikely]] {
        const std::size_t count = std::min(own.count - done_, batch);
        for (std::size_t at = 0; at < count * bytes; at += chunk)
          std::memcpy(to + at, from + done_ * bytes + at, chunk);
        for (std::size_t at = 0; at < count; at += steps_at_once)
          std::fill_n(&sent_[size + at], steps_at_once, own.step);
        size += count;
        if ((done_ += count) < own.count) break;
        done_ = 0;
        continue;
      }
      const std::size_t last = std::max(own.count * bytes, chunk) - chunk;
      for (const std::size_t at : {std::size_t{0}, last / 2, last}) std::memcpy(to + at, from + at, chunk);
      std::fill_n(&sent_[size], steps_at_once, own.step);
      size += own.count;
    }
    row_ = row;
    return size;
  }
  const std::byte* records() const { return records_.data(); }
  /// The step of each one's spike.
  const Step* sent() const { return sent_.data(); }

 private:
  static constexpr std::uint32_t batch = 64;
  /// Rows are asked for so many ahead.
  static constexpr std::ptrdiff_t lead = 80;
  /// Three chunks, which may overlap, cover a row of so many synapses.
  static constexpr std::size_t chunk = 16;
  static constexpr std::size_t longest = 3 * chunk / sizeof(std::uint64_t);
  static constexpr std::size_t steps_at_once = 8;
  static constexpr std::size_t room = 2 * batch + 64;

  static void fetch(const std::byte* records, std::size_t bytes, const Row& row) {
    prefetch(records + row.first * bytes);
    prefetch(records + row.first * bytes + std::max(row.count * bytes, chunk) - 1);
  }

  const SynapseStore& store_;
  const RowSpike* row_;
  const RowSpike* fetched_;
  const RowSpike* end_;
  std::uint32_t done_ = 0;  // of that row
  std::array<Step, room> sent_;
  alignas(64) std::array<std::byte, room * sizeof(std::uint64_t)> records_;
};

}  // namespace spikemux::sim
