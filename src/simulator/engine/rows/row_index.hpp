// Where the rows of consecutive sources lie, in a few bits for each.
//
// A look-up is a cache miss unless a neighbour's has brought the line, so the index is as small as one load
// allows. A *word* holds the lengths of some rows, and where the first begins:
//
//   word = | slots since the word's base: 16 bits | 12 lengths of 4 bits, or 6 of 8 |
//
// Many words share a base. Where a row is longer than 255, each word is just one row's first slot.
#pragma once

#include <span>
#include <utility>

#include "spikemux/placement.hpp"
#include "spikemux/row.hpp"

namespace spikemux::sim {

/// A view of words that its owner keeps.
class RowIndex {
 public:
  RowIndex() = default;
  /// `lengths` has one for each source.
  RowIndex(SourceId first_source, std::span<const std::uint32_t> lengths);

  std::size_t words() const { return length_words() + bases(); }
  static double predict_bytes(double sources, double mean_length);
  /// Writes that many.
  void fill(std::span<const std::uint32_t> lengths, std::uint64_t* words) const;
  /// Says where those, or their copies, stay, and where the first row begins.
  void attach(const std::uint64_t* words, Slot first_slot);

  SourceRange sources() const { return sources_; }
  Slot synapses() const { return synapses_; }
  Slot first_slot() const { return first_slot_; }
  /// It may be empty.
  Row row_of(SourceId source) const;
  /// The one in the source's row that has these low bits.
  Slot slot_with(std::uint32_t low_bits, SourceId source) const {
    const Slot near = synapses_ <= UINT32_MAX ? first_slot_ : row_of(source).first;
    return near + static_cast<std::uint32_t>(low_bits - near);
  }
  /// The first and the end, of one or more sources.
  std::pair<Slot, Slot> slots_of(SourceRange sources) const {
    const Row last = row_of(sources.end - 1);
    return {row_of(sources.first).first, last.first + last.count};
  }
  /// Writes the rows that are not empty, and returns their end. There must be room for all. Their ids count
  /// the spikes, from `first_id`.
  RowSpike* look_up(std::span<const Spike> spikes, std::uint32_t first_id, RowSpike* rows) const;

 private:
  std::size_t length_words() const;
  std::size_t bases() const;

  SourceRange sources_;
  unsigned length_bits_ = 0;  // 0 for words that are slots
  Slot synapses_ = 0;
  Slot first_slot_ = 0;
  const std::uint64_t* words_ = nullptr;
  const Slot* bases_ = nullptr;
};

}  // namespace spikemux::sim
