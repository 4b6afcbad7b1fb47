// The rows of one group of threads: where the synapses of each source and type lie.
//
// Rows are numbered type by type, and `starts_` holds their running sum of synapses. Within a type come
// first the strips, then the listed rows:
//   - A strip is one row for each of 256 consecutive sources, empty or not, and so needs no key.
//   - A listed row names its source.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/source_set.hpp"
#include "exchange/tables/tally.hpp"
#include "spikemux/row.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::tables {

inline constexpr unsigned strip_bits = 8;
inline constexpr std::uint32_t strip_rows = 1U << strip_bits;
/// Empty rows cost the host's per-row state too, so a strip must be half full.
inline constexpr std::uint32_t fewest_in_strip = strip_rows / 2;

/// The rows of one type.
struct Section {
  SynapseType type = 0;
  std::uint32_t first_row = 0;
  std::uint32_t strips = 0;
  std::uint32_t listed = 0;
  std::uint32_t first_strip = 0;   ///< In the table's strip_blocks_.
  std::uint32_t first_listed = 0;  ///< In the table's listed_sources_.
  std::uint32_t first_id = 0;
  Slot first_slot = 0;
  Slot slots = 0;
  Slot slots_before = 0;  ///< In this table's earlier sections.

  std::uint32_t first_listed_row() const { return first_row + strips * strip_rows; }
  std::uint32_t rows() const { return strips * strip_rows + listed; }
};

struct CountedType {
  SynapseType type = 0;
  const Tally* tally = nullptr;
};

/// Which sources may lie in strips.
struct StripRule {
  bool allowed = true;
  const SourceSet* only = nullptr;

  bool admits(SourceId source) const { return allowed && (only == nullptr || only->contains(source)); }
};

class RowTable {
 public:
  RowTable() = default;
  /// `types` ascend.
  RowTable(std::span<const CountedType> types, StripRule rule, Workers& workers);

  /// Puts this table's slots and row ids behind those that the vectors, by type, count, and counts them too.
  void number(std::vector<Slot>& slot_counts, std::vector<std::uint32_t>& row_counts);

  std::span<const Section> sections() const { return sections_; }
  const Section* find_section(SynapseType type) const;
  std::uint32_t rows() const { return static_cast<std::uint32_t>(starts_.size() - 1); }
  std::size_t bytes() const;

  /// The index of the section that holds `row`.
  std::uint32_t section_of(std::uint32_t row) const {
    const std::size_t hint = std::uint64_t{row} >> hint_bits_;
    std::uint32_t first = section_hints_[hint];
    for (std::uint32_t length = section_hints_[hint + 1] - first + 1; length > 1; length -= length / 2) {
      first += sections_[first + length / 2].first_row <= row ? length / 2 : 0;
    }
    return first;
  }

  /// Each strip's first source, divided by strip_rows.
  std::span<const std::uint32_t> strip_blocks(const Section& section) const {
    return std::span(strip_blocks_).subspan(section.first_strip, section.strips);
  }
  std::span<const SourceId> listed_sources(const Section& section) const {
    return {listed_sources_.data() + section.first_listed, section.listed};
  }
  const SourceId& listed_source(const Section& section, std::uint32_t row) const {
    return listed_sources_[section.first_listed + (row - section.first_listed_row())];
  }

  const void* address_of(std::uint32_t row) const { return starts_.data() + row; }

  Row read(const Section& section, std::uint32_t row, SourceId source) const {
    const Slot start = starts_[row] + (wraps_.empty() ? 0 : high_part(row));
    return {section.first_slot + (start - section.slots_before), starts_[row + 1] - starts_[row],
            section.first_id + (row - section.first_row), source};
  }

  /// The row of a source that has one. Takes logarithmic time.
  Row search(const Section& section, SourceId source) const;

  /// Calls `visit(row, in a strip)` for the rows that are not empty, by ascending source.
  template <class Visit>
  void for_each_row(const Section& section, Visit&& visit) const {
    const std::span<const SourceId> listed = listed_sources(section);
    std::uint32_t next = 0;
    const auto visit_listed_below = [&](std::uint64_t end) {
      for (; next < listed.size() && listed[next] < end; ++next) {
        visit(read(section, section.first_listed_row() + next, listed[next]), false);
      }
    };
    std::uint32_t row = section.first_row;
    for (const std::uint32_t block : strip_blocks(section)) {
      for (SourceId source = block * strip_rows; source < (block + 1) * strip_rows; ++source, ++row) {
        visit_listed_below(source);
        if (starts_[row + 1] != starts_[row]) visit(read(section, row, source), true);
      }
    }
    visit_listed_below(max_sources);
  }

 private:
  void lay_out(std::span<const CountedType> types, StripRule rule, Workers& workers);
  void fill(const Section& section, const Tally& tally, StripRule rule);
  void accumulate();
  void make_hints();
  Slot high_part(std::uint32_t row) const;

  std::vector<Section> sections_;
  std::vector<std::uint16_t> section_hints_;  // the section of every 2^hint_bits_th row
  unsigned hint_bits_ = 0;
  LargeArray<std::uint32_t> starts_{1};  // the low 32 bits, and one more than there are rows
  std::vector<std::uint32_t> wraps_;     // the first row after each multiple of 2^32
  std::vector<std::uint32_t> strip_blocks_;
  LargeArray<SourceId> listed_sources_;
};

}  // namespace spikemux::tables
