// Rows of one type in a byte or two each, which can only be read in order.
#pragma once

#include <algorithm>
#include <cmath>

#include "spikemux/bytes.hpp"
#include "spikemux/row.hpp"
#include "spikemux/types.hpp"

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
      ++row_.id;
      const ByteView rest = in_.rest();
      if (rest.size() >= 2) {  // Numbers of one byte are read without a branch on whether there is a count.
        const auto head = static_cast<std::uint32_t>(rest[0]);
        row_.count = 1 + head % 2 * (static_cast<std::uint32_t>(rest[1]) - 1);
        if ((head | row_.count) < 0x80) {
          row_.source += head / 2;
          in_.raw(1 + head % 2);
          return;
        }
      }
      row_.count = 0;
      if (in_.empty()) return;
      const std::uint64_t head = in_.varint();
      row_.source += static_cast<SourceId>(head / 2);
      row_.count = head % 2 == 1 ? static_cast<std::uint32_t>(in_.varint()) : 1;
    }

    /// Goes on to the first row whose source is not below `end`, and calls `visit(row)` for those before.
    template <class Visit>
    void visit_below(std::uint64_t end, Visit&& visit) {
      Cursor cursor = *this;  // a copy that the visitor's stores cannot alias
      for (; cursor.is_below(end); cursor.advance()) visit(cursor.row());
      *this = cursor;
    }

   private:
    ByteReader in_;
    Row row_;
  };

  /// Adds rows by ascending source to a list, which nothing else may touch meanwhile.
  class Appender {
   public:
    Appender(PackedRows& rows, std::size_t most_rows)
        : rows_(rows), size_(rows.size_), highest_(rows.highest_), longest_(rows.longest_) {
      const std::size_t most_bytes = rows.used_ + most_rows * most_row_bytes;
      if (most_bytes > rows.bytes_.size()) rows.bytes_.resize(most_bytes + most_bytes / 8);
      at_ = rows.bytes_.data() + rows.used_;
    }
    Appender(const Appender&) = delete;
    Appender& operator=(const Appender&) = delete;
    ~Appender() {
      rows_.used_ = at_ - rows_.bytes_.data();
      rows_.size_ = size_;
      rows_.highest_ = highest_;
      rows_.longest_ = longest_;
    }

    /// A `count` of 0 is taken for 1.
    void add(SourceId source, std::uint32_t count) {
      const std::uint32_t several = count > 1 ? 1 : 0;
      put(std::uint64_t{source - highest_} * 2 + several);
      put(count);
      at_ -= 1 - several;
      ++size_;
      highest_ = source;
      longest_ = std::max(longest_, count);
    }

   private:
    static constexpr std::size_t most_row_bytes = 10;

    void put(std::uint64_t number) {
      for (; number >= 0x80; number >>= 7) *at_++ = static_cast<std::byte>(number | 0x80);
      *at_++ = static_cast<std::byte>(number);
    }

    PackedRows& rows_;
    std::byte* at_;
    std::uint32_t size_;
    SourceId highest_;
    std::uint32_t longest_;
  };

  /// After the last row.
  void finish() {
    bytes_.resize(used_);
    bytes_.shrink_to_fit();
  }

  /// Calls `visit(source, count)` for each row.
  template <class Visit>
  void for_each(Visit&& visit) const {
    Cursor(bytes_, 0, 0).visit_below(max_sources, [&](const Row& row) { visit(row.source, row.count); });
  }

  /// If a random share of all sources have a row, and `several` of those more than one synapse.
  static double bytes_per_row(double share, double several) {
    return 1 + std::pow(1 - share, 1 << 6) + std::pow(1 - share, 1 << 13) + several;
  }

  ByteView bytes() const { return bytes_; }
  std::uint64_t size() const { return size_; }
  SourceId lowest_source() const { return Cursor(bytes_, 0, 0).row().source; }
  SourceId highest_source() const { return highest_; }
  std::uint32_t longest_row() const { return longest_; }

 private:
  Bytes bytes_;
  std::size_t used_ = 0;
  std::uint32_t size_ = 0;
  SourceId highest_ = 0;
  std::uint32_t longest_ = 0;
};

}  // namespace spikemux::tables
