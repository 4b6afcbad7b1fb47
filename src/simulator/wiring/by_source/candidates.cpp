#include "simulator/wiring/by_source/candidates.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/wiring/by_source/candidates.cpp"
#include <hwy/foreach_target.h>

#include "simulator/wiring/by_source/generator-inl.hpp"
#include "simulator/wiring/by_source/words-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using namespace by_source;  // NOLINT(google-build-using-namespace)

/// So many are loaded before any is packed, for the reason that for_each_place() gives.
constexpr std::size_t vectors_at_once = lanes == 16 ? 8 : 4;

HWY_INLINE Lanes sources_of(SpikeCoding coding, const std::uint32_t* codes) {
  return (hn::LoadU(du, codes) >> each(coding.age_bits)) + each(coding.first_source);
}

void encode_spikes(std::span<const Spike> spikes, SourceId first, unsigned age_bits, Step now,
                   std::uint32_t* HWY_RESTRICT codes) {
  const std::uint32_t offset = now - (first << age_bits);
  for (std::size_t i = 0; i < spikes.size(); ++i)
    codes[i] = (spikes[i].source << age_bits) - spikes[i].step + offset;
}

template <bool is_wide>
HWY_NOINLINE void draw_count_words_with(const AesGenerator& generator, const TargetTile& tile,
                                        SpikeCoding coding, std::span<const std::uint32_t> codes,
                                        std::uint32_t* words, std::size_t stride) {
  const AesLanes<is_wide> blocks_of(generator, tile.number / 4, tile.attempt);
  for (std::size_t i = 0; i < codes.size(); i += lanes) {
    const auto block = blocks_of(sources_of(coding, &codes[i]), each(~0U));
    for (std::size_t word = 0; word < block.size(); ++word)
      hn::Store(block[word], du, words + word * stride + i);
  }
}

void draw_count_words(const AesGenerator& generator, const TargetTile& tile, SpikeCoding coding,
                      std::span<const std::uint32_t> codes, std::uint32_t* words, std::size_t stride) {
  const auto draw = has_wide_aes() ? draw_count_words_with<true> : draw_count_words_with<false>;
  draw(generator, tile, coding, codes, words, stride);
}

/// Appends the spikes whose word is below `limit`.
HWY_INLINE void append_below(std::uint32_t limit, const std::uint32_t* codes, const std::uint32_t* words,
                             std::size_t size, CandidateList& list) {
  std::uint32_t* const out_codes = list.codes.data();
  std::uint32_t* const out_words = list.count_words.data();
  std::size_t end = list.size, i = 0;
  for (; i + vectors_at_once * lanes <= size; i += vectors_at_once * lanes) {
    Lanes code[vectors_at_once], word[vectors_at_once];
    for (std::size_t n = 0; n < vectors_at_once; ++n)
      code[n] = hn::LoadU(du, codes + i + n * lanes), word[n] = hn::LoadU(du, words + i + n * lanes);
#pragma GCC unroll 8
    for (std::size_t n = 0; n < vectors_at_once; ++n) {
      const Selection below(hn::Lt(word[n], each(limit)));
      below.store(code[n], out_codes + end);
      below.store(word[n], out_words + end);
      end += below.size();
    }
  }
  for (; i < size; i += lanes) {
    const Lanes code = hn::LoadU(du, codes + i), word = hn::LoadU(du, words + i);
    const Selection below(hn::And(hn::Lt(word, each(limit)), hn::FirstN(du, size - i)));
    below.store(code, out_codes + end);
    below.store(word, out_words + end);
    end += below.size();
  }
  list.size = end;
}

void list_by_ordinal(const CountTable& counts, std::span<const std::uint32_t> codes,
                     const std::uint32_t* words, CandidateList& list) {
  list.size = 0;
  list.make_room(codes.size());
  append_below(counts.tail(0), codes.data(), words, codes.size(), list);
  std::uint32_t ordinal = 0;
  for (std::size_t first = 0, end = list.size; first < end; first = end, end = list.size) {
    list.make_room(end - first);
    std::uint32_t* const ordinals = list.ordinals.data();
    for (std::size_t i = first; i < end; i += lanes) hn::StoreU(each(ordinal), du, ordinals + i);
    append_below(counts.tail(++ordinal), &list.codes[first], &list.count_words[first], end - first, list);
  }
}

void list_by_spike(const CountTable& counts, std::span<const std::uint32_t> codes, const std::uint32_t* words,
                   CandidateList& list) {
  list.size = 0;
  for (std::size_t i = 0; i < codes.size();) {
    list.make_room(counts.largest());
    std::uint32_t* const out_codes = list.codes.data();
    std::uint32_t* const ordinals = list.ordinals.data();
    const std::size_t safe_end = list.codes.size() - counts.largest() - max_lanes;
    std::size_t end = list.size;
    for (; i < codes.size() && end <= safe_end; ++i) {
      const std::uint32_t count = counts.count_of(words[i]);
      const Lanes code = each(codes[i]);
      std::size_t done = 0;
      do {
        hn::StoreU(code, du, out_codes + end + done);
        hn::StoreU(places_from(done), du, ordinals + end + done);
      } while ((done += lanes) < count);
      end += count;
    }
    list.size = end;
  }
}

template <bool is_wide>
HWY_NOINLINE void draw_blocks_with(const AesGenerator& generator, const TargetTile& tile, Candidates& batch) {
  const AesLanes<is_wide> blocks_of(generator, tile.number, tile.attempt);
  const Lanes place_mask = each(tile.places() - 1);
  const SpikeCoding coding = batch.coding;
  const std::uint32_t *const codes = batch.codes, *const ordinals = batch.ordinals;
  for (std::size_t i = 0, size = batch.size; i < size; i += lanes) {
    const auto block = blocks_of(sources_of(coding, codes + i), hn::LoadU(du, ordinals + i));
    hn::Store(block[0] & place_mask, du, &batch.targets[i]);
    hn::Store(block[1], du, &batch.marks[i]);
    hn::Store(block[2], du, &batch.value_words[0][i]);
    hn::Store(block[3], du, &batch.value_words[1][i]);
  }
  batch.synapses = batch.size;
}

void draw_blocks(const AesGenerator& generator, const TargetTile& tile, Candidates& batch) {
  (has_wide_aes() ? draw_blocks_with<true> : draw_blocks_with<false>)(generator, tile, batch);
}

std::size_t list_marks_from(const Candidates& batch, std::uint32_t lowest, std::uint32_t* positions) {
  std::size_t count = 0, i = 0;
  const std::size_t size = batch.size;
  Lanes places = places_from(0);
  const auto append = [&](Lanes marks) HWY_ATTR {
    const Selection high(hn::Eq(hn::Max(marks, each(lowest)), marks));
    high.store(places, positions + count);
    count += high.size();
    places = places + each(lanes);
  };
  for (; i + vectors_at_once * lanes <= size; i += vectors_at_once * lanes) {
    Lanes marks[vectors_at_once];
    for (std::size_t n = 0; n < vectors_at_once; ++n) marks[n] = hn::Load(du, &batch.marks[i + n * lanes]);
#pragma GCC unroll 8
    for (const Lanes& some : marks) append(some);
  }
  for (; i < size; i += lanes) append(hn::Load(du, &batch.marks[i]));
  while (count > 0 && positions[count - 1] >= batch.size) --count;
  return count;
}

/// Returns how many. Most marks count for every target, so the others are listed first. That is faster than a
/// gather.
std::size_t drop_high_marks(const TargetTile& tile, Candidates& batch) {
  if (tile.sure_mark == TargetTile::any_mark) return 0;
  Column<std::uint32_t> positions;
  const std::span doubtful(positions.data(), list_marks_from(batch, tile.sure_mark + 1, positions.data()));
  if (tile.highest_marks.empty()) {
    for (const std::uint32_t i : doubtful) batch.targets[i] = Candidates::no_target;
    return doubtful.size();
  }
  const std::uint32_t* const highest = tile.highest_marks.data();
  std::size_t dropped = 0;
  for_each_place(doubtful.data(), doubtful.size(), [&](std::size_t i, std::size_t) {
    const std::uint32_t place = batch.targets[i];
    const auto is_high = static_cast<std::uint32_t>(batch.marks[i] > highest[place % TargetTile::width]);
    batch.targets[i] = std::max(place, is_high * Candidates::no_target);
    dropped += is_high;
  });
  return dropped;
}

void keep_synapses(const TargetTile& tile, NeuronRange wanted, std::optional<std::uint32_t> own_source,
                   Candidates& batch) {
  const std::size_t size = batch.size;
  const bool only_marks_decide = batch.synapses == size && wanted.size == tile.places() && !own_source;
  batch.synapses = size - drop_high_marks(tile, batch);
  const Lanes none = each(Candidates::no_target);
  hn::StoreU(none, du, &batch.targets[size]);
  if (only_marks_decide) return;
  for (std::size_t i = 0; own_source && i < size; i += lanes) {
    const Lanes place = hn::Load(du, &batch.targets[i]);
    const auto is_own = hn::Eq(sources_of(batch.coding, batch.codes + i), place + each(*own_source));
    hn::Store(hn::IfThenElse(is_own, none, place), du, &batch.targets[i]);
  }
  std::size_t synapses = 0;
  for (std::size_t i = 0; i < size; i += lanes) {
    const Lanes place = hn::Load(du, &batch.targets[i]);
    const auto is_wanted = hn::Lt(place - each(wanted.first), each(wanted.size));
    hn::Store(hn::IfThenElse(is_wanted, place, none), du, &batch.targets[i]);
    synapses += hn::CountTrue(du, is_wanted);
  }
  batch.synapses = synapses;
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(encode_spikes);
HWY_EXPORT(draw_count_words);
HWY_EXPORT(list_by_ordinal);
HWY_EXPORT(list_by_spike);
HWY_EXPORT(draw_blocks);
HWY_EXPORT(list_marks_from);
HWY_EXPORT(keep_synapses);

void encode_spikes(std::span<const Spike> spikes, SourceId first, unsigned age_bits, Step now,
                   std::uint32_t* codes) {
  HWY_DYNAMIC_DISPATCH(encode_spikes)(spikes, first, age_bits, now, codes);
}

void draw_count_words(const AesGenerator& generator, const TargetTile& tile, SpikeCoding coding,
                      std::span<const std::uint32_t> codes, std::uint32_t* words, std::size_t stride) {
  HWY_DYNAMIC_DISPATCH(draw_count_words)(generator, tile, coding, codes, words, stride);
}

void list_by_ordinal(const CountTable& counts, std::span<const std::uint32_t> codes,
                     const std::uint32_t* words, CandidateList& list) {
  HWY_DYNAMIC_DISPATCH(list_by_ordinal)(counts, codes, words, list);
}

void list_by_spike(const CountTable& counts, std::span<const std::uint32_t> codes, const std::uint32_t* words,
                   CandidateList& list) {
  HWY_DYNAMIC_DISPATCH(list_by_spike)(counts, codes, words, list);
}

void draw_blocks(const AesGenerator& generator, const TargetTile& tile, Candidates& batch) {
  HWY_DYNAMIC_DISPATCH(draw_blocks)(generator, tile, batch);
}

std::size_t Candidates::list_marks_from(std::uint32_t lowest, Column<std::uint32_t>& positions) const {
  return HWY_DYNAMIC_DISPATCH(list_marks_from)(*this, lowest, positions.data());
}

void keep_synapses(const TargetTile& tile, NeuronRange wanted, std::optional<std::uint32_t> own_source,
                   Candidates& batch) {
  HWY_DYNAMIC_DISPATCH(keep_synapses)(tile, wanted, own_source, batch);
}

}  // namespace spikemux::sim
#endif
