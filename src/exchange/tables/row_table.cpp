#include "exchange/tables/row_table.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "exchange/tables/parallel.hpp"

namespace spikemux::tables {
namespace {

constexpr std::uint64_t max_rows = std::numeric_limits<std::uint32_t>::max() - 1;
constexpr std::size_t hints_per_section = 16;

struct Survey {
  std::vector<std::uint32_t> strip_blocks;
  std::uint64_t listed = 0;
};

Survey survey(const CountedType& counted, StripRule rule) {
  Survey result{{}, counted.tally->size()};
  std::uint32_t block = 0;
  std::uint32_t admitted = 0;
  const auto close_block = [&] {
    if (admitted >= fewest_in_strip) {
      result.strip_blocks.push_back(block);
      result.listed -= admitted;
    }
    admitted = 0;
  };
  std::uint64_t connections = 0;
  std::uint32_t largest = 0;
  counted.tally->for_each([&](SourceId source, std::uint32_t count) {
    if (source / strip_rows != block) close_block();
    block = source / strip_rows;
    admitted += rule.admits(source) ? 1 : 0;
    connections += count;
    largest = std::max(largest, count);
  });
  close_block();
  if (connections != counted.tally->connections() || largest == std::numeric_limits<std::uint32_t>::max()) {
    throw UsageError(fmt::format("a source has 2^32 - 1 or more connections of type {} here", counted.type));
  }
  return result;
}

void check_rows(std::uint64_t rows) {
  if (rows > max_rows) throw UsageError("this process needs 2^32 or more rows: use more processes");
}

}  // namespace

RowTable::RowTable(std::span<const CountedType> types, StripRule rule, Workers& workers) {
  lay_out(types, rule, workers);
  for_each_index(workers, types.size(), [&](std::size_t i) { fill(sections_[i], *types[i].tally, rule); });
  accumulate();
  make_hints();
}

void RowTable::lay_out(std::span<const CountedType> types, StripRule rule, Workers& workers) {
  std::vector<Survey> surveys(types.size());
  for_each_index(workers, types.size(), [&](std::size_t i) { surveys[i] = survey(types[i], rule); });

  std::uint64_t rows = 0;
  std::uint32_t listed = 0;
  Slot slots = 0;
  sections_.reserve(types.size());
  for (std::size_t i = 0; i < types.size(); ++i) {
    const std::vector<std::uint32_t>& blocks = surveys[i].strip_blocks;
    const Section section{.type = types[i].type,
                          .first_row = static_cast<std::uint32_t>(rows),
                          .strips = static_cast<std::uint32_t>(blocks.size()),
                          .listed = static_cast<std::uint32_t>(surveys[i].listed),
                          .first_strip = static_cast<std::uint32_t>(strip_blocks_.size()),
                          .first_listed = listed,
                          .slots = types[i].tally->connections(),
                          .slots_before = slots};
    rows += blocks.size() * strip_rows + section.listed;
    check_rows(rows);
    listed += section.listed;
    slots += section.slots;
    strip_blocks_.insert(strip_blocks_.end(), blocks.begin(), blocks.end());
    sections_.push_back(section);
  }
  strip_blocks_.shrink_to_fit();
  starts_ = LargeArray<std::uint32_t>(rows + 1, RaggedEnd::small_pages);
  listed_sources_ = LargeArray<SourceId>(listed, RaggedEnd::small_pages);
}

/// Leaves each row's length in `starts_`.
void RowTable::fill(const Section& section, const Tally& tally, StripRule rule) {
  const std::span<const std::uint32_t> blocks = strip_blocks(section);
  std::uint32_t strip = 0;
  std::uint32_t listed = 0;
  tally.for_each([&](SourceId source, std::uint32_t count) {
    while (strip < blocks.size() && blocks[strip] < source / strip_rows) ++strip;
    if (strip < blocks.size() && blocks[strip] == source / strip_rows && rule.admits(source)) {
      starts_[section.first_row + strip * strip_rows + source % strip_rows] = count;
    } else {
      starts_[section.first_listed_row() + listed] = count;
      listed_sources_[section.first_listed + listed++] = source;
    }
  });
}

void RowTable::accumulate() {
  Slot start = 0;
  for (std::uint32_t row = 0, end = rows(); row <= end; ++row) {
    const std::uint32_t count = starts_[row];
    starts_[row] = static_cast<std::uint32_t>(start);
    if ((start + count) >> 32 != start >> 32) wraps_.push_back(row + 1);
    start += count;
  }
}

void RowTable::make_hints() {
  if (sections_.empty()) return;
  hint_bits_ = std::bit_width(rows() / (hints_per_section * sections_.size()));
  section_hints_.resize((std::uint64_t{rows()} >> hint_bits_) + 2);
  std::uint16_t section = 0;
  for (std::uint64_t hint = 0; hint < section_hints_.size(); ++hint) {
    while (section + 1U < sections_.size() && sections_[section + 1].first_row <= hint << hint_bits_)
      ++section;
    section_hints_[hint] = section;
  }
}

Slot RowTable::high_part(std::uint32_t row) const {
  return static_cast<Slot>(std::upper_bound(wraps_.begin(), wraps_.end(), row) - wraps_.begin()) << 32;
}

void RowTable::number(std::vector<Slot>& slot_counts, std::vector<std::uint32_t>& row_counts) {
  for (Section& section : sections_) {
    section.first_slot = slot_counts[section.type];
    section.first_id = row_counts[section.type];
    check_rows(std::uint64_t{section.first_id} + section.rows());
    slot_counts[section.type] += section.slots;
    row_counts[section.type] += section.rows();
  }
}

const Section* RowTable::find_section(SynapseType type) const {
  const auto found = std::partition_point(sections_.begin(), sections_.end(),
                                          [&](const Section& section) { return section.type < type; });
  return found != sections_.end() && found->type == type ? &*found : nullptr;
}

Row RowTable::search(const Section& section, SourceId source) const {
  const std::span<const SourceId> listed = listed_sources(section);
  const auto found = std::lower_bound(listed.begin(), listed.end(), source);
  if (found != listed.end() && *found == source) {
    return read(section, section.first_listed_row() + (found - listed.begin()), source);
  }
  const std::span<const std::uint32_t> blocks = strip_blocks(section);
  const auto strip = std::lower_bound(blocks.begin(), blocks.end(), source / strip_rows) - blocks.begin();
  return read(section, section.first_row + strip * strip_rows + source % strip_rows, source);
}

std::size_t RowTable::bytes() const {
  return sections_.size() * sizeof(Section) + section_hints_.size() * sizeof(std::uint16_t) +
         starts_.bytes() + listed_sources_.bytes() +
         (wraps_.size() + strip_blocks_.size()) * sizeof(std::uint32_t);
}

}  // namespace spikemux::tables
