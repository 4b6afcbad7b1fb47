// The rows of one group of threads: where the synapses of each source and type lie.
//
// Rows are numbered type by type, and have one of three forms:
//   - A dense block is one row for each of 256 consecutive sources, empty or not, and so needs no key.
//   - A packed row is any other. Spikes find it through a SparseIndex.
//   - A listed row names its source. Compression::off has only these, and its senders know their numbers.
// `starts_` holds the running sum of synapses over dense blocks and listed rows. A type's packed rows lie
// last.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/lookup/packed_rows.hpp"
#include "exchange/tables/lookup/source_bitmap.hpp"
#include "exchange/tables/setup/tally.hpp"
#include "spikemux/row.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::tables {

inline constexpr unsigned dense_block_bits = 8;
inline constexpr std::uint32_t dense_block_rows = 1U << dense_block_bits;
/// A type's rows go into dense blocks if they fill this share of the blocks that they touch. With more empty
/// rows, packed ones are faster and hardly larger. A look-up is slow where forms alternate, hence one choice
/// for all.
inline constexpr double least_fill_for_dense_blocks = 0.7;

/// The rows of one type.
struct Section {
  SynapseType type = 0;
  std::uint32_t first_row = 0;
  std::uint32_t dense_blocks = 0;
  std::uint32_t listed = 0;
  std::uint32_t packed = 0;
  std::uint32_t first_dense_block = 0;  ///< In the table's dense_block_numbers_.
  std::uint32_t first_id = 0;
  Slot first_slot = 0;
  Slot slots = 0;
  Slot slots_before = 0;  ///< In the dense blocks and listed rows of this table's earlier sections.

  std::uint32_t unpacked() const { return dense_blocks * dense_block_rows + listed; }
  std::uint32_t rows() const { return unpacked() + packed; }
};

struct CountedType {
  SynapseType type = 0;
  const Tally* tally = nullptr;
};

struct FormRule {
  bool listed = false;
  const SourceBitmap* only_in_dense_blocks = nullptr;  ///< Null for all sources.

  bool admits_to_dense_block(SourceId source) const {
    return !listed && (only_in_dense_blocks == nullptr || only_in_dense_blocks->contains(source));
  }
};

class RowTable {
 public:
  RowTable() = default;
  /// `types` ascend.
  RowTable(std::span<const CountedType> types, FormRule rule, Workers& workers);

  /// Puts this table's slots and row ids behind those that the vectors, by type, count, and counts them too.
  void number(std::vector<Slot>& slot_counts, std::vector<std::uint32_t>& row_counts);

  std::span<const Section> sections() const { return sections_; }
  const Section* find_section(SynapseType type) const;
  /// Those that are not packed.
  std::uint32_t rows() const { return static_cast<std::uint32_t>(starts_.size() - 1); }
  std::size_t bytes() const;

  /// The index of the section that holds a listed row.
  std::uint32_t section_of(std::uint32_t row) const {
    const std::size_t hint = std::uint64_t{row} >> hint_bits_;
    std::uint32_t first = section_hints_[hint];
    for (std::uint32_t length = section_hints_[hint + 1] - first + 1; length > 1; length -= length / 2) {
      first += sections_[first + length / 2].first_row <= row ? length / 2 : 0;
    }
    return first;
  }

  /// Each dense block's first source, divided by dense_block_rows.
  std::span<const std::uint32_t> dense_block_numbers(const Section& section) const {
    return std::span(dense_block_numbers_).subspan(section.first_dense_block, section.dense_blocks);
  }
  /// By row.
  std::span<const SourceId> listed_sources() const {
    return {listed_sources_.data(), listed_sources_.size()};
  }
  const PackedRows& packed_rows(const Section& section) const { return packed_[&section - sections_.data()]; }
  PackedRows::Cursor packed_cursor(const Section& section) const;

  const void* address_of(std::uint32_t row) const { return starts_.data() + row; }
  /// Loads what read() needs. In a long loop that beats prefetches, of which a processor drops most.
  void touch(std::uint32_t row) const {
    const volatile std::uint32_t* start = &starts_[row];
    static_cast<void>(start[0] + start[1]);
  }

  Row read(const Section& section, std::uint32_t row, SourceId source) const {
    return {section.first_slot + (start_of(row) - section.slots_before), starts_[row + 1] - starts_[row],
            section.first_id + (row - section.first_row), source};
  }

  /// Calls `visit(row, in a dense block)` for the rows that are not empty, by ascending source.
  template <class Visit>
  void for_each_row(const Section& section, Visit&& visit) const {
    std::uint32_t row = section.first_row;
    for (; row < section.first_row + section.listed; ++row)
      visit(read(section, row, listed_sources_[row]), false);
    PackedRows::Cursor packed = packed_cursor(section);
    const auto visit_packed_below = [&](std::uint64_t end) {
      if (packed.is_below(end)) packed.visit_below(end, [&](const Row& next) { visit(next, false); });
    };
    for (const std::uint32_t block : dense_block_numbers(section)) {
      for (SourceId source = block * dense_block_rows; source < (block + 1) * dense_block_rows;
           ++source, ++row) {
        visit_packed_below(source);
        if (starts_[row + 1] != starts_[row]) visit(read(section, row, source), true);
      }
    }
    visit_packed_below(max_sources);
  }

 private:
  void lay_out(std::span<const CountedType> types, FormRule rule, Workers& workers);
  void fill(std::size_t index, const Tally& tally, FormRule rule);
  void accumulate();
  void make_hints();
  Slot start_of(std::uint32_t row) const { return starts_[row] + (wraps_.empty() ? 0 : high_part(row)); }
  [[gnu::pure]] Slot high_part(std::uint32_t row) const;

  std::vector<Section> sections_;
  std::vector<std::uint16_t> section_hints_;  // the section of every 2^hint_bits_th row
  unsigned hint_bits_ = 0;
  LargeArray<std::uint32_t> starts_{1};  // the low 32 bits, and one more than there are rows
  std::vector<std::uint32_t> wraps_;     // the first row after each multiple of 2^32
  std::vector<std::uint32_t> dense_block_numbers_;
  LargeArray<SourceId> listed_sources_;
  std::vector<PackedRows> packed_;  // by section
};

}  // namespace spikemux::tables
