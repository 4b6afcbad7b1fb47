// Rows of one type in a byte or two each, which can only be read in order.
#pragma once

#include <algorithm>
#include <cmath>

#include "spikemux/bytes.hpp"
#include "spikemux/row.hpp"

namespace spikemux::tables {

/// A row is twice the step from the source before, plus 1 if it has several synapses, and then how many.
class PackedRows {
 public:
  class Cursor {
   public:
    /// The first row gets this slot and id.
    Cursor(ByteView bytes, Slot slot, std::uint32_t id) : in_(bytes), row_{slot, 0, id - 1, 0} { advance(); }

    /// Whether a row is left, and its source is below `end`.
    bool is_below(std::uint64_t end) const { return row_.count > 0 && row_.source < end; }
    const Row& row() const { return row_; }

    void advance() {
      row_.first += row_.count;
      row_.count = 0;
      ++row_.id;
      if (in_.empty()) return;
      const std::uint64_t head = in_.varint();
      row_.source += static_cast<SourceId>(head / 2);
      row_.count = head % 2 == 1 ? static_cast<std::uint32_t>(in_.varint()) : 1;
    }

   private:
    ByteReader in_;
    Row row_;
  };

  /// Sources ascend, and `count` is not 0.
  void append(SourceId source, std::uint32_t count) {
    ByteWriter out(bytes_);
    out.varint(std::uint64_t{source - highest_} * 2 + (count > 1 ? 1 : 0));
    if (count > 1) out.varint(count);
    highest_ = source;
    longest_ = std::max(longest_, count);
  }
  void finish() { bytes_.shrink_to_fit(); }

  /// If a random share of all sources have a row, and `several` of those more than one synapse.
  static double bytes_per_row(double share, double several) {
    return 1 + std::pow(1 - share, 1 << 6) + std::pow(1 - share, 1 << 13) + several;
  }

  ByteView bytes() const { return bytes_; }
  SourceId highest_source() const { return highest_; }
  std::uint32_t longest_row() const { return longest_; }

 private:
  Bytes bytes_;
  SourceId highest_ = 0;
  std::uint32_t longest_ = 0;
};

}  // namespace spikemux::tables
