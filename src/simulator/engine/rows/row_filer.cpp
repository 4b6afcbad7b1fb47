#include "simulator/engine/rows/row_filer.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/rows/row_filer.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/vectors/packing-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

/// hn::Compress, whose table for AVX2 GCC would copy to the stack at every call.
template <class D>
HWY_INLINE hn::Vec<D> compress([[maybe_unused]] D words, hn::Vec<D> values, hn::Mask<D> chosen) {
#if HWY_TARGET == HWY_AVX2
  const auto& order = permutations<8>[bits_of(words, chosen, 8)];
  return hn::TableLookupLanes(values, hn::SetTableIndices(words, order.data()));
#else
  return hn::Compress(values, chosen);
#endif
}

/// Copies the connections with a delay from `shortest` to `longest`, and returns their number.
std::size_t select_by_delay(const ConnectionBatch& batch, Step shortest, Step longest,
                            RowFiler::Columns& out) {
  const hn::CappedTag<std::uint32_t, max_lanes> words;
  const hn::RebindToFloat<decltype(words)> floats;
  const ConnectionBatch in = batch;  // a copy that the stores below cannot alias
  std::size_t count = 0;
  for (std::size_t i = 0; i < in.sources.size(); i += hn::Lanes(words)) {
    const auto delays = hn::LoadU(words, &in.delays[i]);
    const auto outside =
        hn::Or(hn::Lt(delays, hn::Set(words, shortest)), hn::Gt(delays, hn::Set(words, longest)));
    const auto chosen = hn::AndNot(outside, hn::FirstN(words, in.sources.size() - i));
    hn::StoreU(compress(words, hn::LoadU(words, &in.sources[i]), chosen), words, &out.sources[count]);
    if (!in.weights.empty()) {
      const auto weights = hn::BitCast(words, hn::LoadU(floats, &in.weights[i]));
      hn::StoreU(hn::BitCast(floats, compress(words, weights, chosen)), floats, &out.weights[count]);
      hn::StoreU(compress(words, hn::LoadU(words, &in.targets[i]), chosen), words, &out.targets[count]);
      hn::StoreU(compress(words, delays, chosen), words, &out.delays[count]);
    }
    count += hn::CountTrue(words, chosen);
  }
  return count;
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(select_by_delay);

void RowFiler::split_off_pool(SynapseType row_type, SynapseType pooled, const ConnectionBatch& batch,
                              const Take& take) const {
  const std::span<const Feed> own(std::ranges::lower_bound(feeds_, row_type, {}, &Feed::type),
                                  std::ranges::upper_bound(feeds_, row_type, {}, &Feed::type));
  std::size_t first = 0, end = 0;
  bool is_own = false;
  const auto take_run = [&] {
    if (first == end) return;
    const auto cut = [&](auto&... columns) {
      ((columns = columns.empty() ? columns : columns.subspan(first, end - first)), ...);
    };
    ConnectionBatch run = batch;
    cut(run.sources, run.targets, run.weights, run.delays, run.doubles);
    take(is_own ? row_type : pooled, run);
    first = end;
  };
  while (end < batch.sources.size()) {
    const auto next = std::ranges::upper_bound(own, batch.sources[end], {},
                                               [](const Feed& feed) { return feed.sources.end; });
    const SourceRange gap = {next == own.begin() ? 0 : std::prev(next)->sources.end,
                             next == own.end() ? ~SourceId{0} : next->sources.first};
    if (is_own != (batch.sources[end] >= gap.end)) {
      take_run();
      is_own = !is_own;
    }
    const SourceRange alike = is_own ? next->sources : gap;
    end = std::find_if(batch.sources.data() + end, batch.sources.data() + batch.sources.size(),
                       [alike](SourceId source) { return source - alike.first >= alike.end - alike.first; }) -
          batch.sources.data();
  }
  take_run();
}

void RowFiler::file(const ConnectionBatch& batch, const Take& take) {
  const SynapseType row_type = row_types_.of(batch.type, batch.port);
  if (const std::optional<SynapseType> pooled = row_types_.pooled_part_of(row_type))
    return split_off_pool(row_type, *pooled, batch, take);
  const std::optional<SynapseType> late_part = row_types_.late_part_of(row_type);
  if (!late_part) return take(row_type, batch);

  const auto take_part = [&](SynapseType part, Step shortest, Step longest) {
    const std::size_t size = HWY_DYNAMIC_DISPATCH(select_by_delay)(batch, shortest, longest, part_);
    if (size == 0) return;
    const std::size_t with_values = batch.weights.empty() ? 0 : size;
    take(part, {batch.type,
                batch.port,
                {part_.sources.data(), size},
                {part_.targets.data(), with_values},
                {part_.weights.data(), with_values},
                {part_.delays.data(), with_values}});
  };
  take_part(row_type, 0, late_delay_ - 1);
  take_part(*late_part, late_delay_, max_step);
}

}  // namespace spikemux::sim
#endif
