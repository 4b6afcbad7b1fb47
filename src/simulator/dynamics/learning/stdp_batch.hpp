// Rows of learning synapses that go through StdpKernel together.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "simulator/dynamics/learning/synapses.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/row.hpp"

namespace spikemux::sim {

class Modulation;

/// Learning synapses of one type, by slot. A record is an address of 2 to 4 bytes, and then the weight and
/// any own value as doubles. The address has the target in its lowest bits, and above those the delay.
struct LearningSynapses {
  const SynapseTypeSpec* type = nullptr;
  std::byte* records = nullptr;
  unsigned address_bytes = 0;
  unsigned target_bits = 0;
  unsigned delay_bits = 0;
  Step min_delay = 0;              ///< Addresses count delays from it ...
  std::uint32_t first_target = 0;  ///< ... and targets from this position in the history.
  SynapseType row_type = 0;        ///< Only for the caller.
  bool lists_rows = false;         ///< For StdpBatch::taken_rows().

  unsigned doubles = 1;                    ///< The learned_doubles().
  const Modulation* modulation = nullptr;  ///< If the type has one.

  unsigned record_bytes() const { return address_bytes + doubles * sizeof(double); }
};

/// The rows that are still to be put into batches. None is empty, and the spikes of one row are neighbours,
/// in step order. A row's id is its spike's index among the arrivals.
struct WaitingRows {
  void start(const LearningSynapses& theirs, std::span<const RowSpike> all, const Arrival* their_arrivals);
  bool empty() const { return rows.empty() && repeats.empty(); }

  LearningSynapses synapses;
  const Arrival* arrivals = nullptr;
  std::span<const RowSpike> rows;

  std::uint32_t taken = 0;        ///< Synapses of the first row.
  std::vector<RowSpike> repeats;  ///< Further spikes of the rows that have gone. They wait for all others.
  std::vector<RowSpike> earlier_repeats;
};

/// Rows may be far shorter than a vector, so a batch numbers their synapses through.
struct StdpBatch {
  /// Enough to fill the vectors of the few synapses with many potentiations.
  static constexpr std::size_t usual_size = 1536;
  static constexpr std::size_t capacity = 2560;
  /// Whole vectors are written past the end of each array.
  static constexpr std::size_t slack = 80;
  /// Offsets have 32 bits, so rows that are further apart may need batches of their own.
  static constexpr Slot reach = 1 << 26;
  template <class T>
  using Array = std::array<T, capacity + slack>;

  /// Takes at least one synapse, and none twice.
  void fill(WaitingRows& waiting);
  /// Asks memory for one line of each of its pages. Even a prefetch waits for its address to be translated,
  /// and the processor translates several at once only if they come back to back.
  void touch_pages() const;
  /// Asks memory for so many more of its lines, or for all that are left, and returns their number.
  std::size_t fetch(std::size_t most) {
    const std::span some =
        std::span(lines).subspan(fetched_lines, std::min(most, line_count - fetched_lines));
    for (const std::byte* first = base; const std::int32_t offset : some) prefetch(first + offset);
    fetched_lines += some.size();
    return some.size();
  }
  void clear() { size = row_count = listed_rows = line_count = fetched_lines = 0; }
  /// A synapse's row, which is at most 255 after `earlier_row`.
  std::size_t row_at(std::size_t synapse, std::size_t earlier_row) const {
    return earlier_row + static_cast<std::uint8_t>(row_marks[synapse] - earlier_row);
  }
  std::span<const RowSpike> taken_rows() const { return {rows.data(), listed_rows}; }

  LearningSynapses synapses;
  std::byte* base = nullptr;  ///< All offsets count bytes from it.
  std::size_t size = 0;
  std::size_t row_count = 0;
  std::size_t listed_rows = 0;
  std::size_t line_count = 0;
  std::size_t fetched_lines = 0;

  // By row.
  Array<RowSpike> rows;       ///< Only if it lists them.
  Array<std::int32_t> slots;  ///< The lowest bits of its first slot, less its first synapse's number.
  Array<std::int32_t> counts;
  Array<double> two_steps;                 ///< The bits of Arrival::previous and Arrival::step.
  Array<double> gains;                     ///< The bits of Arrival::value.
  std::vector<SourceTrace> source_traces;  ///< Only for a DeclaredRule: copies of Arrival::before.

  Array<std::uint8_t> row_marks;                         ///< By synapse: the lowest byte of its row's number.
  std::array<std::int32_t, 2 * capacity + slack> lines;  ///< An offset within each cache line of the records.
};

}  // namespace spikemux::sim
