// The vectorised steps of drawing by source. Each may read and write up to max_lanes elements past its count.
#pragma once

#include <span>

#include "simulator/wiring/by_source/drawn_projection.hpp"

namespace spikemux::sim {

/// A spike travels as one word, its *code*: how far its source lies above a first one, and then its age.
struct SpikeCoding {
  std::uint32_t source_of(std::uint32_t code) const { return first_source + (code >> age_bits); }
  std::uint32_t age_mask() const { return (1U << age_bits) - 1; }

  std::uint32_t first_source = 0;  ///< Counted from the projection's first.
  unsigned age_bits = 0;
};

/// Some of one tile's, as parallel arrays.
struct Candidates {
  static constexpr std::uint32_t no_target = TargetTile::width;

  /// Lists the positions whose mark is at least `lowest`, and returns their number.
  std::size_t list_marks_from(std::uint32_t lowest, Column<std::uint32_t>& positions) const;

  Column<std::uint32_t> targets = {};  ///< Counted from the tile's first. no_target if it is no synapse.
  Column<std::uint32_t> marks = {};
  std::array<Column<std::uint32_t>, 2> value_words = {};  ///< Of the weight, and of the delay.
  Column<float> weights = {};
  Column<float> delays = {};  ///< See DrawnProjection::delays().
  const std::uint32_t* codes = nullptr;
  const std::uint32_t* ordinals = nullptr;  ///< The second word of the counter.
  SpikeCoding coding;
  ValueRange weight_range;  ///< No weight lies outside.
  std::size_t size = 0;
  std::size_t synapses = 0;  ///< Those that have a target.
};

/// The candidates of some spikes in a tile, before anything else is known of them.
struct CandidateList {
  void make_room(std::size_t more) {
    if (size + more + max_lanes <= codes.size()) return;
    for (auto* column : {&codes, &ordinals, &count_words}) column->resize(2 * (size + more + max_lanes));
  }

  std::vector<std::uint32_t> codes;
  std::vector<std::uint32_t> ordinals;
  std::vector<std::uint32_t> count_words;
  std::size_t size = 0;
};

/// `first` is the source whose code begins with 0.
void encode_spikes(std::span<const Spike> spikes, SourceId first, unsigned age_bits, Step now,
                   std::uint32_t* codes);

/// For the tile and the three that share its blocks of counts. Those of one tile lie `stride` before the
/// next.
void draw_count_words(const AesGenerator& generator, const TargetTile& tile, SpikeCoding coding,
                      std::span<const std::uint32_t> codes, std::uint32_t* words, std::size_t stride);

/// All first candidates, then all second ones, and so on. That is faster where a spike has few.
void list_by_ordinal(const CountTable& counts, std::span<const std::uint32_t> codes,
                     const std::uint32_t* words, CandidateList& list);
void list_by_spike(const CountTable& counts, std::span<const std::uint32_t> codes, const std::uint32_t* words,
                   CandidateList& list);

/// From the codes and ordinals, it draws the places, marks and value words.
void draw_blocks(const AesGenerator& generator, const TargetTile& tile, Candidates& batch);

/// Leaves a target only to those whose mark counts, and whose place is `wanted` and not their source's. The
/// source at place 0 is `own_source`, if autapses are to be looked for.
void keep_synapses(const TargetTile& tile, NeuronRange wanted, std::optional<std::uint32_t> own_source,
                   Candidates& batch);

}  // namespace spikemux::sim
