#include "checkpoint/files/sample_sort.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <numeric>
#include <span>

#include "spikemux/errors.hpp"

namespace spikemux::checkpoint {
namespace {

/// With more buckets, counting costs as much as comparing.
constexpr std::uint64_t most_buckets_per_sample = 32;

/// The samples of one step and recorder have a bucket for each source from `lowest` to `highest`.
struct SourceBuckets {
  SourceId lowest = std::numeric_limits<SourceId>::max();
  SourceId highest = 0;
  std::uint64_t first = 0;

  std::uint64_t of(const Sample& sample) const { return first + (sample.source - lowest); }
};

struct SampleGroup {
  std::span<const Sample> samples;
  const SourceBuckets* buckets;
};

/// A stable counting sort by all but the index. It leaves sparse samples as they are.
void sort_by_counting(std::vector<Sample>& samples) {
  const auto key_of = [](const Sample& sample) { return std::uint64_t{sample.step} << 32 | sample.recorder; };
  std::map<std::uint64_t, SourceBuckets> by_key;
  std::vector<SampleGroup> groups;
  for (auto end = samples.begin(); end != samples.end();) {
    const auto first = end;
    SourceBuckets& buckets = by_key[key_of(*first)];
    auto [lowest, highest] = std::pair(buckets.lowest, buckets.highest);
    for (; end != samples.end() && key_of(*end) == key_of(*first); ++end) {
      lowest = std::min(lowest, end->source);
      highest = std::max(highest, end->source);
    }
    buckets = {lowest, highest};
    groups.push_back({{first, end}, &buckets});
  }
  std::uint64_t count = 0;
  for (auto& [key, buckets] : by_key) {
    buckets.first = count;
    count += std::uint64_t{buckets.highest} - buckets.lowest + 1;
  }
  if (count > most_buckets_per_sample * samples.size() || count > std::numeric_limits<std::uint32_t>::max() ||
      samples.size() > std::numeric_limits<std::uint32_t>::max())
    return;

  std::vector<std::uint32_t> next(count);
  for (const SampleGroup group : groups) {
    for (const SourceBuckets buckets = *group.buckets; const Sample& sample : group.samples)
      ++next[buckets.of(sample)];
  }
  std::exclusive_scan(next.begin(), next.end(), next.begin(), std::uint32_t{0});
  std::vector<Sample> sorted(samples.size());
  for (const SampleGroup group : groups) {
    for (const SourceBuckets buckets = *group.buckets; const Sample& sample : group.samples)
      sorted[next[buckets.of(sample)]++] = sample;
  }
  samples.swap(sorted);
}

}  // namespace

void sort_samples(std::vector<Sample>& samples) {
  if (std::is_sorted(samples.begin(), samples.end())) return;
  sort_by_counting(samples);
  if (!std::is_sorted(samples.begin(), samples.end())) std::sort(samples.begin(), samples.end());
}

void check_distinct(const Sample& before, std::span<const Sample> samples) {
  for (const Sample* last = &before; const Sample& sample : samples) {
    if (!(*last < sample)) {
      throw UsageError(
          fmt::format("two samples differ only in their value: step {}, recorder {}, source {}, index {}",
                      sample.step, sample.recorder, sample.source, sample.index));
    }
    last = &sample;
  }
}

}  // namespace spikemux::checkpoint
