#include "exchange/tables/lookup/row_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "exchange/tables/setup/parallel.hpp"

namespace spikemux::tables {
namespace {

constexpr std::uint64_t max_rows = std::numeric_limits<std::uint32_t>::max() - 1;
/// Blocks that stand out from the rest of their type take the other form.
constexpr std::uint32_t fewest_in_dense_block = dense_block_rows / 2;
constexpr std::uint32_t always_a_dense_block = dense_block_rows * 7 / 8;
constexpr std::size_t hints_per_section = 16;

struct Survey {
  std::vector<std::uint32_t> dense_block_numbers;
  std::uint64_t outside_dense_blocks = 0;
};

struct DenseBlock {
  std::uint32_t number = 0;
  std::uint32_t admitted = 0;
};

/// Those with rows that may lie in a dense block.
std::vector<DenseBlock> blocks_of(const CountedType& counted, FormRule rule) {
  std::vector<DenseBlock> blocks;
  std::uint64_t connections = 0;
  std::uint32_t largest = 0;
  counted.tally->for_each([&](SourceId source, std::uint32_t count) {
    connections += count;
    largest = std::max(largest, count);
    if (!rule.admits_to_dense_block(source)) return;
    if (blocks.empty() || blocks.back().number != source / dense_block_rows)
      blocks.push_back({source / dense_block_rows});
    ++blocks.back().admitted;
  });
  if (connections != counted.tally->connections() || largest == std::numeric_limits<std::uint32_t>::max()) {
    throw UsageError(fmt::format("a source has 2^32 - 1 or more connections of type {} here", counted.type));
  }
  return blocks;
}

Survey survey(const CountedType& counted, FormRule rule) {
  const std::vector<DenseBlock> blocks = blocks_of(counted, rule);
  double admitted = 0;
  for (const DenseBlock block : blocks) admitted += block.admitted;
  const bool dense =
      admitted >= least_fill_for_dense_blocks * dense_block_rows * static_cast<double>(blocks.size());
  Survey result{{}, counted.tally->size()};
  for (const DenseBlock block : blocks) {
    if (block.admitted < (dense ? fewest_in_dense_block : always_a_dense_block)) continue;
    result.dense_block_numbers.push_back(block.number);
    result.outside_dense_blocks -= block.admitted;
  }
  return result;
}

void check_rows(std::uint64_t rows) {
  if (rows > max_rows) throw UsageError("this process needs 2^32 or more rows: use more processes");
}

}  // namespace

RowTable::RowTable(std::span<const CountedType> types, FormRule rule, Workers& workers) {
  lay_out(types, rule, workers);
  for_each_index(workers, types.size(), [&](std::size_t i) { fill(i, *types[i].tally, rule); });
  accumulate();
  if (rule.listed) make_hints();
}

void RowTable::lay_out(std::span<const CountedType> types, FormRule rule, Workers& workers) {
  std::vector<Survey> surveys(types.size());
  for_each_index(workers, types.size(), [&](std::size_t i) { surveys[i] = survey(types[i], rule); });

  std::uint64_t rows = 0;
  std::uint32_t unpacked = 0;
  sections_.reserve(types.size());
  for (std::size_t i = 0; i < types.size(); ++i) {
    const std::vector<std::uint32_t>& blocks = surveys[i].dense_block_numbers;
    const auto others = static_cast<std::uint32_t>(surveys[i].outside_dense_blocks);
    rows += blocks.size() * dense_block_rows + others;
    check_rows(rows);
    sections_.push_back({.type = types[i].type,
                         .first_row = unpacked,
                         .dense_blocks = static_cast<std::uint32_t>(blocks.size()),
                         .listed = rule.listed ? others : 0,
                         .packed = rule.listed ? 0 : others,
                         .first_dense_block = static_cast<std::uint32_t>(dense_block_numbers_.size()),
                         .slots = types[i].tally->connections()});
    unpacked += sections_.back().unpacked();
    dense_block_numbers_.insert(dense_block_numbers_.end(), blocks.begin(), blocks.end());
  }
  dense_block_numbers_.shrink_to_fit();
  starts_ = LargeArray<std::uint32_t>(unpacked + std::size_t{1}, RaggedEnd::thrifty);
  if (rule.listed) {
    listed_sources_ = LargeArray<SourceId>(unpacked, RaggedEnd::thrifty);
  } else {
    packed_.resize(types.size());
  }
}

/// Leaves the length of each row that is not packed in `starts_`.
void RowTable::fill(std::size_t index, const Tally& tally, FormRule rule) {
  const Section& section = sections_[index];
  if (rule.listed) {
    std::uint32_t row = section.first_row;
    return tally.for_each([&](SourceId source, std::uint32_t count) {
      starts_[row] = count;
      listed_sources_[row++] = source;
    });
  }
  const std::span<const std::uint32_t> blocks = dense_block_numbers(section);
  if (blocks.empty() && tally.list() != nullptr) {
    packed_[index] = *tally.list();
    return;
  }
  std::uint32_t dense_block = 0;
  PackedRows packed;
  tally.for_each([&](SourceId source, std::uint32_t count) {
    while (dense_block < blocks.size() && blocks[dense_block] < source / dense_block_rows) ++dense_block;
    if (dense_block < blocks.size() && blocks[dense_block] == source / dense_block_rows &&
        rule.admits_to_dense_block(source)) {
      starts_[section.first_row + dense_block * dense_block_rows + source % dense_block_rows] = count;
    } else {
      PackedRows::Appender(packed, 1).add(source, count);
    }
  });
  packed.finish();
  packed_[index] = std::move(packed);
}

void RowTable::accumulate() {
  Slot start = 0;
  for (std::uint32_t row = 0, end = rows(); row <= end; ++row) {
    const std::uint32_t count = starts_[row];
    starts_[row] = static_cast<std::uint32_t>(start);
    if ((start + count) >> 32 != start >> 32) wraps_.push_back(row + 1);
    start += count;
  }
  for (Section& section : sections_) section.slots_before = start_of(section.first_row);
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

PackedRows::Cursor RowTable::packed_cursor(const Section& section) const {
  const Slot unpacked_slots = start_of(section.first_row + section.unpacked()) - section.slots_before;
  return {section.packed > 0 ? packed_rows(section).bytes() : ByteView(), section.first_slot + unpacked_slots,
          section.first_id + section.unpacked()};
}

std::size_t RowTable::bytes() const {
  std::size_t packed_bytes = packed_.size() * sizeof(PackedRows);
  for (const PackedRows& packed : packed_) packed_bytes += packed.bytes().size();
  return packed_bytes + sections_.size() * sizeof(Section) + section_hints_.size() * sizeof(std::uint16_t) +
         starts_.bytes() + listed_sources_.bytes() +
         (wraps_.size() + dense_block_numbers_.size()) * sizeof(std::uint32_t);
}

}  // namespace spikemux::tables
