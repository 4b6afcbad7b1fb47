#include "exchange/tables/lookup/sorted_rows.hpp"

#include <fmt/format.h>

#include <array>
#include <numeric>

#include "exchange/tables/check_id.hpp"
#include "exchange/tables/lookup/bit_string.hpp"
#include "exchange/tables/lookup/nth_one.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

/// A sample serves about so many bits of the string, which leaves few look-ups that need a second word.
constexpr std::uint64_t bits_per_sample = 44;

[[noreturn]] void refuse_order(SynapseType type, Slot slot, SourceId source) {
  throw UsageError(fmt::format(
      "the synapses of type {} are not sorted by source: see number {}, of source {}", type, slot, source));
}

std::uint32_t range_of(SynapseType type, std::uint32_t synapses, const SourceOf& source_of,
                       std::uint64_t sources) {
  const SourceId last = source_of(synapses - 1);
  check_id("source", last, sources);
  if (last < source_of(0)) refuse_order(type, synapses - 1, last);
  return last - source_of(0) + 1;
}

}  // namespace

SortedRows::Shape::Shape(std::uint64_t synapses, std::uint64_t range)
    : low_bits(std::bit_width(range / synapses / 2)),
      buckets(((range - 1) >> low_bits) + 1),
      buckets_per_sample(std::max<std::uint64_t>(1, bits_per_sample * buckets / (buckets + synapses))) {}

double SortedRows::bytes_for(double synapses, double range) {
  if (synapses < 1 || range < 1) return 0;
  const Shape shape(static_cast<std::uint64_t>(synapses), static_cast<std::uint64_t>(range));
  return (synapses * (1 + shape.low_bits) + static_cast<double>(shape.buckets)) / 8 +
         static_cast<double>(sizeof(std::uint32_t) * shape.samples());
}

SortedRows::SortedRows(SynapseType type, std::uint32_t synapses, const SourceOf& source_of,
                       std::uint64_t sources, SourceBitmap& wanted)
    : type_(type),
      synapses_(synapses),
      lowest_(source_of(0)),
      range_(range_of(type, synapses, source_of, sources)),
      shape_(synapses, range_),
      samples_(shape_.samples(), RaggedEnd::thrifty),
      unary_(make_bit_string(1 + shape_.buckets + synapses)),
      lows_(make_bit_string(Slot{synapses} * shape_.low_bits)) {
  std::size_t sampled = 0;
  std::uint32_t previous = 0;
  for (std::uint32_t slot = 0; slot < synapses; ++slot) {
    const SourceId source = source_of(slot);
    const std::uint32_t offset = source - lowest_;
    if (offset < previous || offset >= range_) refuse_order(type, slot, source);
    rows_ += slot == 0 || offset != previous ? 1 : 0;
    previous = offset;
    wanted.insert_shared(source);

    const std::uint32_t bucket = offset >> shape_.low_bits;
    while (sampled * shape_.buckets_per_sample <= bucket) samples_[sampled++] = slot;
    // The string begins with a 0, so that every bucket comes after one.
    or_bits(unary_.data(), 1 + Slot{bucket} + slot, 1);
    or_bits(lows_.data(), Slot{slot} * shape_.low_bits, offset - (bucket << shape_.low_bits));
  }
}

[[gnu::noinline]] std::uint64_t SortedRows::zero_after(std::uint64_t position, unsigned skipped) const {
  for (;; position += bits_at_once) {
    const std::uint64_t zeros = ~bits_from(unary_.data(), position) & low_mask(bits_at_once);
    const unsigned count = std::popcount(zeros);
    if (skipped < count) return position + std::countr_zero(NthOneBySums::from(zeros, skipped));
    skipped -= count;
  }
}

std::uint32_t SortedRows::low_of(Slot slot) const {
  return bits_from(lows_.data(), slot * shape_.low_bits) & low_mask(shape_.low_bits);
}

Row SortedRows::narrow(Row bucket, std::uint32_t low) const {
  const auto position_of = [&](std::uint32_t end) {
    std::uint32_t below = 0;
    for (std::uint32_t above = bucket.count; below < above;) {
      const std::uint32_t middle = std::midpoint(below, above);
      if (low_of(bucket.first + middle) < end) {
        below = middle + 1;
      } else {
        above = middle;
      }
    }
    return below;
  };
  const std::uint32_t before = position_of(low);
  return {.first = bucket.first + before, .count = position_of(low + 1) - before};
}

// Each level is fetched for all spikes before any of them goes on to the next.
template <class NthOne>
void SortedRows::find_with(std::span<const Spike> spikes, Batcher& batcher) const {
  struct Hit {
    Step step;
    SourceId source;
    std::uint32_t sample;
    std::uint32_t skipped;  ///< Buckets, since the sample.
    std::uint64_t position;
  };
  const SourceId lowest = lowest_;
  const unsigned low_bits = shape_.low_bits;
  const std::uint32_t per_sample = shape_.buckets_per_sample;
  const std::uint32_t* samples = samples_.data();
  const std::uint8_t* unary = unary_.data();

  std::array<Hit, most_spikes> all;
  Hit* end = all.data();
  for (const std::uint32_t range = range_; const Spike spike : spikes) {
    end->step = spike.step;
    end->source = spike.source;
    end += spike.source - lowest < range ? 1 : 0;
  }
  const std::span hits(all.data(), end);
  for (Hit& hit : hits) {
    const std::uint32_t bucket = (hit.source - lowest) >> low_bits;
    hit.sample = bucket / per_sample;
    hit.skipped = bucket % per_sample;
    prefetch(samples + hit.sample);
  }
  for (Hit& hit : hits) {
    hit.position = samples[hit.sample] + std::uint64_t{hit.sample} * per_sample;
    prefetch_bits(unary, hit.position);
    if (low_bits > 0) prefetch_bits(lows_.data(), Slot{samples[hit.sample]} * low_bits);
  }

  Batcher::Appender out(batcher, hits.size());
  for (const SynapseType type = type_; const Hit& hit : hits) {
    // The bucket's ones lie between two zeros.
    const std::uint64_t zeros =
        NthOne::from(~bits_from(unary, hit.position) & low_mask(bits_at_once), hit.skipped);
    std::uint64_t before = hit.position + std::countr_zero(zeros);
    std::uint64_t after = hit.position + std::countr_zero(zeros & (zeros - 1));
    if ((zeros & (zeros - 1)) == 0) [[unlikely]] {
      before = zero_after(hit.position, hit.skipped);
      after = zero_after(before + 1, 0);
    }
    const std::uint32_t offset = hit.source - lowest;
    Row row{.first = before - (offset >> low_bits), .count = static_cast<std::uint32_t>(after - before - 1)};
    if (low_bits > 0) row = narrow(row, offset & low_mask(low_bits));
    row.source = hit.source;
    out.add(type, row, hit.step);
  }
}

void SortedRows::find(std::span<const Spike> spikes, Batcher& batcher) const {
  with_fastest_nth_one([&]<class NthOne>(NthOne) { find_with<NthOne>(spikes, batcher); });
}

}  // namespace spikemux::tables
