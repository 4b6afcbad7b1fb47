// Copies the records of rows with few synapses side by side, so that they fill vectors.
//
// It touches no line that holds none of them, and has no branch that depends on a usual row's length.
#pragma once

#include <algorithm>
#include <array>

#include "simulator/engine/rows/packed_record.hpp"
#include "simulator/engine/rows/synapse_store.hpp"
#include "simulator/engine/knob.hpp"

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
      : store_(store), row_(rows.data()), end_(rows.data() + rows.size()) {}

  /// Copies some more, and returns their number: 0 after the last.
  [[gnu::always_inline]] std::uint32_t next() {
    listed_ -= copied_;
    std::copy_n(&from_[copied_], listed_, from_.begin());
    std::copy_n(&sent_[copied_], listed_, sent_.begin());
    list();
    copied_ = row_ == end_ && listed_ <= batch + lead ? listed_ : listed_ - lead;
    with_record_of(store_.record_bytes(), [&]<class Record>(Record) {
      for (std::size_t i = 0, size = copied_; i < size; ++i)
        std::memcpy(&records_[i * Record::bytes], from_[i], Record::bytes);
    });
    return copied_;
  }
  const std::byte* records() const { return records_.data(); }
  /// The step of each one's spike.
  const Step* sent() const { return sent_.data(); }

 private:
  static constexpr std::uint32_t batch = 96;
  /// So many records have been asked for beyond those that are copied.
  static constexpr std::uint32_t lead = 96;
  static constexpr std::uint32_t at_once = 4;
  static constexpr std::uint32_t room = batch + lead + 32;

  [[gnu::always_inline]] void list() {
    const std::byte* records = store_.record(0);
    const std::size_t bytes = store_.record_bytes();
    const RowSpike* row = row_;
    std::size_t listed = listed_;
    std::uint32_t done = done_;
    for (const RowSpike* end = end_; row != end && listed < batch + lead;) {
      const std::byte* first = records + (row->first + done) * bytes;
      const std::uint32_t left = row->count - done, count = std::min(left, 2 * at_once);
      const Step step = row->step;
      fetch_line(first);
      fetch_line(first + count * bytes - 1);
      for (std::size_t i = 0; i < 2 * at_once; ++i) from_[listed + i] = first + i * bytes;
      for (std::size_t i = 0; i < 2 * at_once; ++i) sent_[listed + i] = step;
      listed += count;
      if (count < left) [[unlikely]] {
        done += count;
        continue;
      }
      done = 0;
      ++row;
    }
    row_ = row, listed_ = listed, done_ = done;
  }

  const SynapseStore& store_;
  const RowSpike* row_;
  const RowSpike* end_;
  std::uint32_t done_ = 0;  // of that row
  std::uint32_t listed_ = 0;
  std::uint32_t copied_ = 0;
  std::array<const std::byte*, room> from_;
  std::array<Step, room> sent_;
  alignas(64) std::array<std::byte, room * sizeof(std::uint64_t)> records_;
};

}  // namespace spikemux::sim
