// Goes through the records of learning synapses at the speed of memory.
#pragma once

#include <array>
#include <functional>

#include "simulator/engine/rows/packed_record.hpp"
#include "simulator/engine/rows/synapse_store.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// Neighbours in a store of learning synapses.
struct LearningRecords {
  LearningRecords() = default;
  /// Their targets count from `first_target`.
  LearningRecords(SynapseStore& store, Slot first, Slot end, std::uint32_t first_target)
      : size(end - first),
        bytes(store.record(first)),
        stride(store.record_bytes()),
        doubles(store.learned_doubles()),
        target_mask_(store.format().target_of(~0U)),
        first_target_(first_target) {}

  std::uint32_t target(std::size_t i) const {
    return first_target_ + (load_unaligned<std::uint32_t>(bytes + i * stride) & target_mask_);
  }
  WeightInRecord& weight(std::size_t i) const {
    return LearnedWeights{bytes + stride - doubles * sizeof(double), stride}[i];
  }
  /// Calls pair(in_store, in_list) for each of a record's doubles.
  template <class Pair>
  void pair_with(std::size_t i, double* in_list, Pair pair) const {
    pair(weight(i), *in_list);
    if (doubles > 1) [[unlikely]]
      pair(own_after(weight(i)), in_list[1]);
  }

  std::size_t size = 0;
  std::byte* bytes = nullptr;
  std::size_t stride = 0;
  std::uint32_t doubles = 1;  ///< The learned_doubles().

 private:
  std::uint32_t target_mask_ = 0;
  std::uint32_t first_target_ = 0;
};

inline constexpr std::size_t records_per_piece = 64;
/// A list's next line is asked for so many doubles ahead.
inline constexpr std::size_t list_lead = line_bytes / sizeof(double);

/// Calls pair(in_store, in_list) for the first `count` records that chosen(nth) picks from a piece, and moves
/// on cursor_of(target) for each. All their places in the lists are asked for first, since stores that miss
/// the cache wait for each other.
template <class Chosen, class CursorOf, class Pair>
void pair_with_lists(const LearningRecords& piece, std::size_t count, const Chosen& chosen,
                     const CursorOf& cursor_of, Pair pair) {
  std::array<double*, records_per_piece> places;
  for (std::size_t nth = 0; nth < count; ++nth) {
    double*& cursor = cursor_of(piece.target(chosen(nth)));
    prefetch_to_write(places[nth] = cursor);
    __builtin_prefetch(cursor + list_lead, 0,
                       2);  // not into the first cache, which has no room for all lists
    cursor += piece.doubles;
  }
  for (std::size_t nth = 0; nth < count; ++nth) piece.pair_with(chosen(nth), places[nth], pair);
}

/// Calls visit(piece) for all records that list(take) gives to `take`, in that order. Each piece is asked for
/// some pieces ahead, since the processor's own prefetches start anew with each run and page.
template <class List, class Visit>
void stream_records(const List& list, Visit visit) {
  std::array<LearningRecords, 8> pieces;
  std::size_t oldest = 0;
  list([&](LearningRecords rest) {
    for (; rest.size > 0; oldest = (oldest + 1) % pieces.size()) {
      LearningRecords piece = rest;
      piece.size = std::min(rest.size, records_per_piece);
      rest.size -= piece.size;
      rest.bytes += piece.size * piece.stride;
      for (const std::byte* line = piece.bytes; line < rest.bytes + line_bytes - 1; line += line_bytes)
        prefetch(line);
      visit(std::exchange(pieces[oldest], piece));
    }
  });
  for (std::size_t nth = 0; nth < pieces.size(); ++nth) visit(pieces[(oldest + nth) % pieces.size()]);
}

}  // namespace spikemux::sim
