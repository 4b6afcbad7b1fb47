// Draws the synapses that some sources have in some tiles. The engine and Wiring both get theirs here.
#pragma once

#include "simulator/wiring/by_source/candidates.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

/// The part of a projection that ends in some consecutive neurons.
struct DrawnFeed {
  const DrawnProjection* drawn = nullptr;
  NeuronRange targets;                   ///< It may begin and end within a tile.
  std::vector<const TargetTile*> tiles;  ///< Ascending.
};

/// Scratch space for one thread. It is too large for a stack.
class TileDrawer {
 public:
  using Take = std::function<void(const TargetTile&, Candidates&)>;

  /// The spikes are the projection's, and sorted by source. At step `now`, none is older than its longest
  /// delay.
  void draw(const DrawnFeed& feed, std::span<const Spike> spikes, Step now, Detail detail, const Take& take);
  /// As if each source had just fired.
  void draw_all(const DrawnProjection& drawn, const TargetTile& tile, Detail detail, const Take& take);

 private:
  static constexpr std::size_t spikes_at_once = 2048;
  static constexpr std::size_t words_stride = spikes_at_once + 3 * max_lanes;

  /// For the first `size` of `codes_`.
  void draw_codes(const DrawnFeed& feed, std::size_t size, Detail detail, const Take& take);
  void draw_list(const DrawnFeed& feed, const TargetTile& tile, bool has_own_sources, Detail detail,
                 const Take& take);
  void drop_repeats();
  void draw_values(const DrawnProjection& drawn, const TargetTile& tile, const ValueLaw& law,
                   std::size_t word, Column<float>& values);

  alignas(64) std::array<std::uint32_t, words_stride> codes_ = {};
  alignas(64) std::array<std::uint32_t, 4 * words_stride> count_words_ = {};
  Candidates batch_;
  Candidates retried_;
  Column<std::uint32_t> retried_codes_ = {};
  Column<std::uint32_t> retried_ordinals_ = {};
  Column<std::uint32_t> missed_ = {};
  Column<std::uint32_t> missed_again_ = {};
  CandidateList list_;
  std::array<std::uint64_t, TargetTile::width> last_spikes_ = {};  // that had a candidate, by place
  std::uint64_t spike_number_ = 0;
};

}  // namespace spikemux::sim
