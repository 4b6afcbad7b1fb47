#include "exchange/tables/inbox/pulled_part.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/bit_instructions.hpp"
#include "base/spin.hpp"
#include "exchange/routing/source_ranges.hpp"

namespace spikemux {

const Spike* PulledSpikes::Index::first_from(SourceId source) const {
  const std::size_t* const bucket = &starts[keys(source) >> bucket_bits];
  return std::partition_point(spikes.data() + bucket[0], spikes.data() + bucket[1],
                              [source](Spike spike) { return spike.source < source; });
}

std::span<const Spike> PulledSpikes::all() const {
  if (index_ == nullptr) return {};
  return {index_->spikes.data(), index_->starts[index_->buckets]};
}

std::span<const Spike> PulledSpikes::of(SourceRange range) const {
  if (!routing::includes(subscribed_, range)) {
    throw UsageError(
        fmt::format("sources {} up to {} are pulled, but not all subscribed to", range.first, range.end));
  }
  if (index_ == nullptr || range.first == range.end) return all().first(0);
  return {index_->first_from(range.first), index_->first_from(range.end)};
}

namespace tables {
namespace {

constexpr std::size_t most_chunks = 1024;
/// Unpacking fewer takes no longer than handing the job to another worker.
constexpr std::size_t fewest_spikes_per_list = 128;
constexpr std::size_t bands_per_list = 2;
constexpr std::size_t spikes_per_bucket = 2;
constexpr std::size_t most_prefetched_spikes = 2048;
constexpr std::size_t claims_per_worker = 8;

/// The fewest low bits to drop from the numbers up to `last`, so that at most `count` different ones remain.
unsigned bits_to_drop(std::uint64_t last, std::size_t count) { return std::bit_width(last / count); }

/// Makes room without clearing what is there.
template <class T>
T* room_for(std::size_t count, std::vector<T>& buffer) {
  if (count > buffer.size() || count < buffer.size() / 8) buffer.resize(count);
  group::shrink_after_burst(buffer);
  return buffer.data();
}

/// Stable. `ends` has one element for each bucket.
template <class BucketOf>
void sort_into_buckets(std::span<const Spike> spikes, BucketOf bucket_of, std::span<std::size_t> ends,
                       Spike* sorted) {
  // Other workers have read those lines. Asking for them now lets the waits overlap with the counting.
  for (std::size_t i = 0; i < std::min(spikes.size(), most_prefetched_spikes); i += 64 / sizeof(Spike))
    prefetch_to_write(sorted + i);
  std::ranges::fill(ends, 0);
  with_bit_instructions([&] {
    const auto [own_bucket_of, counts, into] =
        std::tuple(bucket_of, ends, sorted);  // which no store can change
    for (const Spike spike : spikes) ++counts[own_bucket_of(spike)];
    std::exclusive_scan(counts.begin(), counts.end(), counts.begin(), std::size_t{0});
    for (const Spike& spike : spikes) into[counts[own_bucket_of(spike)]++] = spike;
  });
}

/// Stable.
void sort_by_source(std::span<Spike> spikes) {
  constexpr std::size_t few = 32;
  if (spikes.size() > few) {
    std::ranges::stable_sort(spikes, {}, &Spike::source);
    return;
  }
  for (std::size_t sorted = 1; sorted < spikes.size(); ++sorted) {
    for (std::size_t i = sorted; i > 0 && spikes[i].source < spikes[i - 1].source; --i)
      std::swap(spikes[i], spikes[i - 1]);
  }
}

}  // namespace

PulledPart::PulledPart(const Tables& tables, const SpikeRouter& router, std::uint64_t sources,
                       std::span<const SourceRange> heard)
    : tables_(tables), router_(router) {
  const unsigned bits = bits_to_drop(sources, most_chunks);
  chunk_starts_.resize((sources >> bits) + 2);
  for (const SourceRange range : heard) {
    for (SourceId chunk = range.first >> bits; chunk <= (range.end - 1) >> bits; ++chunk)
      chunk_starts_[chunk] = 1U << bits;
  }
  std::exclusive_scan(chunk_starts_.begin(), chunk_starts_.end(), chunk_starts_.begin(), 0U);
  indices_[0].keys = indices_[1].keys = {chunk_starts_.data(), bits};
}

void PulledPart::divide(const Blocks& blocks, InboxReader& admitter) {
  blocks_ = blocks;
  const std::uint64_t last_key = chunk_starts_.back();
  index_ = &indices_[index_ == indices_.data() ? 1 : 0];
  index_->bucket_bits = bits_to_drop(last_key, blocks.spikes / spikes_per_bucket + 1);
  const std::size_t buckets = index_->buckets = (last_key >> index_->bucket_bits) + 1;
  room_for(blocks.spikes, index_->spikes);
  room_for(buckets + 1, index_->starts);
  if (tables_.hands_over()) next_claim_.store(0, std::memory_order_relaxed);

  const std::size_t lists =
      std::min({blocks.spikes / fewest_spikes_per_list, std::size_t{tables_.workers}, blocks.counts.size()});
  is_made_at_once_ = lists <= 1;
  band_bits_ = bits_to_drop(buckets - 1, is_made_at_once_ ? 1 : bands_per_list * lists);
  if (is_made_at_once_) {
    admitter.unpack(router_, blocks.first, blocks.first + blocks.counts.size(), admitter.scratch);
    return fill(0, admitter.scratch, 0, admitter);
  }
  lists_.resize(lists);
  bands_ = ((buckets - 1) >> band_bits_) + 1;
  failure_.clear();
  list_jobs_.reset(lists);
  band_jobs_.reset(bands_);
}

void PulledPart::Jobs::reset(std::size_t its_count) {
  count = its_count;
  next.store(0, std::memory_order_relaxed);
  done.store(0, std::memory_order_relaxed);
}

bool PulledPart::help(InboxReader& reader) {
  return is_made_at_once_ || (work_on(list_jobs_, &PulledPart::make_list, reader) &&
                              work_on(band_jobs_, &PulledPart::make_band, reader));
}

bool PulledPart::work_on(Jobs& jobs, void (PulledPart::*job)(std::size_t, InboxReader&),
                         InboxReader& reader) {
  // Looking first keeps the line shared among those that only wait.
  while (jobs.next.load(std::memory_order_relaxed) < jobs.count) {
    const std::size_t claimed = jobs.next++;
    if (claimed >= jobs.count) break;
    try {
      (this->*job)(claimed, reader);
    } catch (...) {
      failure_.note(std::current_exception());
    }
    ++jobs.done;  // even after a failure, since the other workers wait for the count
  }
  if (jobs.done < jobs.count) return false;
  if (const std::exception_ptr failure = failure_.get()) std::rethrow_exception(failure);
  return true;
}

void PulledPart::make_list(std::size_t index, InboxReader& reader) {
  const auto start_of = [&](std::size_t list) {
    return blocks_.first + blocks_.counts.size() * list / lists_.size();
  };
  reader.unpack(router_, start_of(index), start_of(index + 1), reader.scratch);
  List& list = lists_[index];
  list.starts.resize(bands_ + 1);
  const auto band_of = [keys = index_->keys, bits = index_->bucket_bits + band_bits_](Spike spike) {
    return std::uint64_t{keys(spike.source)} >> bits;
  };
  sort_into_buckets(reader.scratch, band_of, std::span(list.starts).subspan(1),
                    room_for(reader.scratch.size(), list.spikes));
}

void PulledPart::make_band(std::size_t band, InboxReader& reader) {
  // The lists are in other cores' caches. Asking for all first lets the waits overlap.
  for (const List& list : lists_) prefetch(&list.starts[band]);
  for (const List& list : lists_) prefetch(list.spikes.data() + list.starts[band]);
  std::vector<Spike>& spikes = reader.scratch;
  spikes.clear();
  std::size_t start = 0;
  for (const List& list : lists_) {
    start += list.starts[band];
    spikes.insert(spikes.end(), list.spikes.data() + list.starts[band],
                  list.spikes.data() + list.starts[band + 1]);
  }
  fill(band, spikes, start, reader);
}

void PulledPart::fill(std::size_t band, std::span<const Spike> spikes, std::size_t start,
                      InboxReader& reader) const {
  const std::size_t first = band << band_bits_;
  const auto bucket_of = [keys = index_->keys, bits = index_->bucket_bits, first](Spike spike) {
    return (keys(spike.source) >> bits) - first;
  };
  std::vector<std::size_t>& ends = reader.bucket_ends;
  ends.resize(std::min(std::size_t{1} << band_bits_, index_->buckets - first));
  group::shrink_after_burst(ends);
  Spike* const sorted = index_->spikes.data() + start;
  sort_into_buckets(spikes, bucket_of, ends, sorted);
  // Each sender's spikes were in order, so only a bucket with several senders can be out of order.
  for (std::size_t i = 1; i < spikes.size(); ++i) {
    if (sorted[i - 1].source <= sorted[i].source) continue;
    const std::size_t bucket = bucket_of(sorted[i]);
    sort_by_source({sorted + (bucket > 0 ? ends[bucket - 1] : 0), sorted + ends[bucket]});
  }
  std::ranges::transform(ends, index_->starts.data() + first + 1,
                         [start](std::size_t end) { return start + end; });
}

bool PulledPart::next_slice(InboxReader& reader) {
  while (!spin_until(std::chrono::milliseconds(2), [&] { return help(reader); })) continue;
  const PulledSpikes::Index& index = *index_;
  if (tables_.wanted_sources == 0) return false;
  const std::size_t count = index.starts[index.buckets];
  const bool is_shared = tables_.hands_over();
  const std::size_t claims = is_shared ? std::min(claims_per_worker * tables_.workers, count) : 1;
  const std::size_t claim = is_shared ? next_claim_.fetch_add(1, std::memory_order_relaxed) : reader.slice++;
  if (claim >= claims) return false;
  // Claims get shorter towards the end, so that the workers finish together. None splits a source's spikes.
  const auto start_of = [&](std::size_t nth) -> const Spike* {
    const std::size_t left = count * (claims - nth) * (claims - nth) / (claims * claims);
    return left == 0 ? index.spikes.data() + count : index.first_from(index.spikes[count - left].source);
  };
  reader.unread = {start_of(claim), start_of(claim + 1)};
  return true;
}

std::size_t PulledPart::bytes() const {
  const auto bytes_of = [](const auto& each) {
    return each.spikes.capacity() * sizeof(Spike) + each.starts.capacity() * sizeof(std::size_t);
  };
  std::size_t bytes = bytes_of(indices_[0]) + bytes_of(indices_[1]);
  for (const List& list : lists_) bytes += bytes_of(list);
  return bytes;
}

}  // namespace tables
}  // namespace spikemux
