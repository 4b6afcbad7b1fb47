#include "simulator/wiring/by_source/tile_drawer.hpp"

#include <numeric>
#include <utility>

#include "simulator/model/by_source.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// What a further try adds to a candidate's ordinal.
constexpr std::uint32_t next_try = 1024;

// These change the speed, and the order of different sources' synapses.
constexpr double candidates_in_a_list = 1536;
constexpr std::size_t candidates_in_a_batch = 512;
constexpr double highest_mean_by_ordinal = 4;
constexpr double spikes_by_ordinal = 32;  ///< At least, for a mean of 1.

}  // namespace

void TileDrawer::draw(const DrawnFeed& feed, std::span<const Spike> spikes, Step now, Detail detail,
                      const Take& take) {
  for (const TargetTile* tile : feed.tiles) prefetch(tile);
  const unsigned age_bits = std::bit_width(feed.drawn->delay_range().last);
  while (!spikes.empty()) {
    const SourceId first = spikes.front().source;
    const std::uint64_t too_far = first + (std::uint64_t{1} << (32 - age_bits));
    std::span<const Spike> some = spikes.first(std::min(spikes.size(), spikes_at_once));
    if (some.back().source >= too_far)
      some = {some.begin(), std::ranges::lower_bound(some, too_far, {}, &Spike::source)};
    encode_spikes(some, first, age_bits, now, codes_.data());
    batch_.coding = {first - feed.drawn->projection().sources.first, age_bits};
    draw_codes(feed, some.size(), detail, take);
    spikes = spikes.subspan(some.size());
  }
}

void TileDrawer::draw_all(const DrawnProjection& drawn, const TargetTile& tile, Detail detail,
                          const Take& take) {
  const DrawnFeed feed = {&drawn, tile.targets, {&tile}};
  const std::size_t sources = drawn.projection().sources.size;
  std::iota(codes_.begin(), codes_.end(), 0);
  for (std::size_t first = 0; first < sources; first += spikes_at_once) {
    batch_.coding = {static_cast<std::uint32_t>(first), 0};
    draw_codes(feed, std::min(sources - first, spikes_at_once), detail, take);
  }
}

void TileDrawer::draw_codes(const DrawnFeed& feed, std::size_t size, Detail detail, const Take& take) {
  const Projection& projection = feed.drawn->projection();
  const std::span codes(codes_.data(), size);
  const SpikeCoding coding = batch_.coding;
  const NeuronRange sources = {projection.sources.first + coding.first_source,
                               (codes.back() >> coding.age_bits) + 1};
  const TargetTile* counted = nullptr;
  for (const TargetTile* tile : feed.tiles) {
    if (counted == nullptr || counted->number / 4 != tile->number / 4 || counted->attempt != tile->attempt)
      draw_count_words(feed.drawn->generator(), *tile, coding, codes, count_words_.data(), words_stride);
    counted = tile;
    const std::uint32_t* words = &count_words_[tile->number % 4 * words_stride];
    const CountTable& counts = *tile->counts;
    const bool by_ordinal = may_repeat_pairs(projection) && counts.mean() <= highest_mean_by_ordinal &&
                            static_cast<double>(size) >= spikes_by_ordinal * counts.mean();
    const auto at_once = static_cast<std::size_t>(candidates_in_a_list / counts.mean());
    for (std::size_t first = 0; first < size; first += at_once) {
      const std::span some = codes.subspan(first, std::min(at_once, size - first));
      (by_ordinal ? list_by_ordinal : list_by_spike)(counts, some, words + first, list_);
      if (list_.size > 0) draw_list(feed, *tile, overlap(sources, tile->targets) > 0, detail, take);
    }
  }
}

void TileDrawer::draw_list(const DrawnFeed& feed, const TargetTile& tile, bool has_own_sources, Detail detail,
                           const Take& take) {
  const DrawnProjection& drawn = *feed.drawn;
  const Projection& projection = drawn.projection();
  const NeuronRange wanted = {std::max(feed.targets.first, tile.targets.first) - tile.targets.first,
                              overlap(feed.targets, tile.targets)};
  std::optional<std::uint32_t> own_source;
  if (has_own_sources && !projection.allow_autapses)
    own_source = tile.targets.first - projection.sources.first;
  batch_.weight_range = {drawn.weights().low, drawn.weights().high};
  for (std::size_t first = 0; first < list_.size; first += candidates_in_a_batch) {
    batch_.size = std::min(candidates_in_a_batch, list_.size - first);
    batch_.codes = &list_.codes[first];
    batch_.ordinals = &list_.ordinals[first];
    draw_blocks(drawn.generator(), tile, batch_);
    if (!may_repeat_pairs(projection)) drop_repeats();
    keep_synapses(tile, wanted, own_source, batch_);
    if (batch_.synapses == 0) continue;
    if (detail == Detail::all) draw_values(drawn, tile, drawn.weights(), 0, batch_.weights);
    if (detail != Detail::sources) draw_values(drawn, tile, drawn.delays(), 1, batch_.delays);
    take(tile, batch_);
  }
}

void TileDrawer::drop_repeats() {
  std::uint64_t spike = spike_number_;
  std::size_t dropped = 0;
  for (std::size_t i = 0, size = batch_.size; i < size; ++i) {
    spike += batch_.ordinals[i] == 0 ? 1 : 0;
    const std::uint32_t place = batch_.targets[i];
    const auto repeats = static_cast<std::uint32_t>(std::exchange(last_spikes_[place], spike) == spike);
    batch_.targets[i] = std::max(place, repeats * Candidates::no_target);
    dropped += repeats;
  }
  batch_.synapses -= dropped;
  spike_number_ = spike;
}

void TileDrawer::draw_values(const DrawnProjection& drawn, const TargetTile& tile, const ValueLaw& law,
                             std::size_t word, Column<float>& values) {
  std::size_t misses = law.try_words(batch_.size, batch_.value_words[word], values, missed_);
  for (std::uint32_t added = next_try; misses > 0; added += next_try) {
    for (std::size_t i = 0; i < misses; ++i) {
      retried_codes_[i] = batch_.codes[missed_[i]];
      retried_ordinals_[i] = batch_.ordinals[missed_[i]] + added;
    }
    retried_.codes = retried_codes_.data();
    retried_.ordinals = retried_ordinals_.data();
    retried_.coding = batch_.coding;
    retried_.size = misses;
    draw_blocks(drawn.generator(), tile, retried_);
    misses = law.try_words(retried_.size, retried_.value_words[word], retried_.weights, missed_again_);
    for (std::size_t i = 0; i < retried_.size; ++i) values[missed_[i]] = retried_.weights[i];
    for (std::size_t i = 0; i < misses; ++i) missed_[i] = missed_[missed_again_[i]];
  }
}

}  // namespace spikemux::sim
