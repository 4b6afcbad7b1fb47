// RowIndex::look_up, in loops that the compiler turns into vector instructions. A sparse feed has more
// spikes than synapses, so a look-up must cost less than a delivery.
#include "simulator/engine/rows/row_index.hpp"
#include "simulator/engine/rows/row_words.hpp"
#include "spikemux/prefetch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/rows/row_look_up.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/vectors/packing-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

constexpr std::size_t group = 32;
/// Words are asked for so many groups ahead.
constexpr std::size_t lead = 3;

/// The look-ups of some spikes.
template <class Form>
struct alignas(line_bytes) Group {
  template <class T>
  using Array = std::array<T, group>;

  HWY_INLINE void start(const Spike* __restrict all, SourceId first_source, const std::uint64_t* words) {
    for (std::size_t i = 0; i < group; ++i) {
      const std::uint32_t nth = all[i].source - first_source;
      places[i] = nth / Form::per_word;
      in_words[i] = nth % Form::per_word;
      spikes[i].source = all[i].source;
      spikes[i].step = all[i].step;
    }
    asm("" : "+m"(places));  // Reading them back is quicker than taking each out of a vector.
#pragma GCC unroll 8
    for (const std::uint32_t place : places) prefetch_once(words + place);
  }

  HWY_INLINE RowSpike* finish(const std::uint64_t* words, const Slot* bases, Slot first_slot,
                              std::uint64_t first_id, std::size_t size, RowSpike* rows) {
    alignas(line_bytes) Array<std::uint64_t> found, contexts, firsts, counts, advances;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < group; ++i) {
      const Slot context = Form::context(words, bases, places[i]);
      copy_singly<std::uint64_t>(words + places[i], &found[i]);
      copy_singly<Slot>(&context, &contexts[i]);
    }
    // A row is three words.
    static_assert(offsetof(Row, count) == 8 && offsetof(Row, id) == 12 && offsetof(Row, source) == 16 &&
                  sizeof(RowSpike) == 24);
    for (std::size_t i = 0; i < group; ++i) {
      const RowExtent extent = Form::find(found[i], contexts[i], in_words[i]);
      firsts[i] = first_slot + extent.first;
      counts[i] = extent.count | (first_id + i) << 32;
      advances[i] = -extent.count >> 32 & sizeof(RowSpike);  // 0 for an empty one
    }
    auto* out = reinterpret_cast<std::byte*>(rows);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < size; ++i) {
      copy_singly<std::uint64_t>(&firsts[i], out);
      copy_singly<std::uint64_t>(&counts[i], out + 8);
      copy_singly<std::uint64_t>(&spikes[i], out + 16);
      out += advances[i];
    }
    return reinterpret_cast<RowSpike*>(out);
  }

  struct Tail {
    SourceId source;
    Step step;
  };

  Array<Tail> spikes;
  Array<std::uint32_t> places;
  Array<std::uint64_t> in_words;
};

}  // namespace

RowSpike* look_up_rows(unsigned length_bits, const std::uint64_t* words, const Slot* bases, Row first,
                       std::span<const Spike> spikes, RowSpike* rows) {
  return with_row_words(length_bits, [=](auto form) HWY_ATTR {
    std::array<Group<decltype(form)>, lead + 1> groups;
    const std::size_t count = (spikes.size() + group - 1) / group;
    std::array<Spike, group> last;
    last.fill(spikes.back());
    std::ranges::copy(spikes.subspan((count - 1) * group), last.begin());
    RowSpike* out = rows;
    for (std::size_t nth = 0, started = 0; nth < count; ++nth) {
      for (; started < std::min(count, nth + groups.size()); ++started) {
        groups[started % groups.size()].start(started + 1 < count ? &spikes[started * group] : last.data(),
                                              first.source, words);
      }
      out = groups[nth % groups.size()].finish(words, bases, first.first, first.id + nth * group,
                                               std::min(group, spikes.size() - nth * group), out);
    }
    return out;
  });
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(look_up_rows);

RowSpike* RowIndex::look_up(std::span<const Spike> spikes, std::uint32_t first_id, RowSpike* rows) const {
  if (spikes.empty()) return rows;
  return HWY_DYNAMIC_DISPATCH(look_up_rows)(length_bits_, words_, bases_,
                                            {first_slot_, 0, first_id, sources_.first}, spikes, rows);
}

}  // namespace spikemux::sim
#endif
