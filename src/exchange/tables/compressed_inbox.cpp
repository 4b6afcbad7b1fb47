#include "exchange/tables/compressed_inbox.hpp"

#include <algorithm>

#include "base/spin.hpp"
#include "exchange/group/buffers.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

/// Unpacking fewer takes no longer than handing the job to another worker.
constexpr std::size_t fewest_spikes_per_list = 1024;
constexpr std::size_t spikes_per_slice = 1024;

/// So many spikes reach about enough rows to overlap their cache misses, and few enough for the cache.
std::size_t spikes_per_lookup(const Tables& tables) {
  constexpr double rows_per_lookup = 256;
  const double spikes = rows_per_lookup * static_cast<double>(tables.size()) / tables.rows_per_source();
  return static_cast<std::size_t>(std::clamp<double>(spikes, 16, SparseIndex::most_spikes));
}

double spikes_for(double deliveries_per_worker, const Tables& tables, const Placement& placement) {
  const auto synapses = static_cast<double>(tables.slots() + 1);
  return deliveries_per_worker * tables.workers * static_cast<double>(placement.sources()) / synapses;
}

}  // namespace

CompressedInbox::CompressedInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options,
                                 Workers& workers)
    : tables_(tables),
      router_(router),
      readers_(tables.workers),
      spikes_per_lookup_(spikes_per_lookup(tables)),
      sources_(options.placement.sources()),
      fewest_early_spikes_(spikes_for(options.fewest_early_deliveries, tables, options.placement)),
      workers_(workers),
      parts_(options.placement.processes()) {}

void CompressedInbox::connect() { router_.subscribe(tables_.wanted(sources_, workers_).words()); }

void CompressedInbox::clear() {
  admitted_.store(0, std::memory_order_relaxed);
  admitted_blocks_ = counted_blocks_ = admitted_spikes_ = counted_spikes_ = 0;
}

void CompressedInbox::begin(Interval interval, std::span<const Spike> fired, Ballot ballot) {
  interval_ = interval;
  router_.begin(interval, fired, ballot);
}

void CompressedInbox::admit() {
  while (counted_blocks_ < router_.packed_blocks())
    counted_spikes_ += router_.packed_count(counted_blocks_++);
  const std::size_t spikes = counted_spikes_ - admitted_spikes_;
  if (router_.is_complete()) {
    last_spikes_.store(counted_spikes_, std::memory_order_relaxed);
  } else if (static_cast<double>(spikes) < fewest_early_spikes_) {
    return;
  }
  if (spikes == 0) return;

  const std::size_t index = admitted_.load(std::memory_order_relaxed);
  if (!parts_[index]) parts_[index] = std::make_unique<Part>();
  Part& part = *parts_[index];
  part.first_block = std::exchange(admitted_blocks_, counted_blocks_);
  part.blocks = counted_blocks_ - part.first_block;
  part.spikes = spikes;
  admitted_spikes_ = counted_spikes_;
  timed([&] { divide(part); });
  admitted_.store(index + 1, std::memory_order_release);
}

void CompressedInbox::plan_lists(Part& part, std::size_t workers) {
  part.lists.resize(
      std::clamp<std::size_t>(part.spikes / fewest_spikes_per_list, 1, std::min(workers, part.blocks)));
  part.next_list.store(0, std::memory_order_relaxed);
  part.ready_lists.store(0, std::memory_order_relaxed);
  if (part.lists.size() == 1) make_lists(part, admitter_);
}

void CompressedInbox::make_lists(Part& part, Reader& reader) {
  const std::size_t lists = part.lists.size();
  const auto start_of = [&](std::size_t list) { return part.first_block + part.blocks * list / lists; };
  std::exception_ptr error;
  for (std::size_t list = part.next_list++; list < lists; list = part.next_list++) {
    try {
      unpack(start_of(list), start_of(list + 1), part.lists[list], reader);
      order(part.lists[list], reader);
    } catch (...) {
      error = std::current_exception();
      part.lists[list].clear();
    }
    ++part.ready_lists;  // even after an error, since the other workers wait for it
  }
  if (error) std::rethrow_exception(error);
}

bool CompressedInbox::next_slice(Part& part, Reader& reader) {
  const std::size_t lists = part.lists.size();
  const auto is_ready = [&] { return part.ready_lists.load() == lists; };
  if (!is_ready()) {
    make_lists(part, reader);
    while (!spin_until(std::chrono::milliseconds(2), is_ready)) continue;
  }
  if (reader.part == 0 && reader.slice == 0) reader.first_lines = lines_of(part);
  const std::size_t slices = lists == 1 ? 1 : part.spikes / lists / spikes_per_slice;
  if (reader.slice == slices * lists) return false;
  const std::vector<Spike>& list = part.lists[reader.slice % lists];
  const std::size_t slice = reader.slice++ / lists;
  reader.unread = {list.data() + list.size() * slice / slices,
                   list.data() + list.size() * (slice + 1) / slices};
  return true;
}

void CompressedInbox::unpack(std::size_t first, std::size_t end, std::vector<Spike>& spikes,
                             Reader& reader) const {
  spikes.clear();
  for (std::size_t block = first; block < end; ++block) router_.unpack(block, spikes);
  reader.entries += spikes.size();
  group::shrink_after_burst(spikes);
}

CompressedInbox::Lines CompressedInbox::lines_of(const Part& part) {
  const std::vector<Spike>& list = part.lists.front();
  const auto line = [&](std::size_t nth) {
    return list.data() + std::min(list.size(), nth * 64 / sizeof(Spike));
  };
  return {&part, &part.ready_lists, &list, line(0), line(1), line(2), line(3)};
}

void CompressedInbox::prefetch_for_begin() const {
  prefetch_to_write(&admitted_);
  for (const void* line : readers_[0].first_lines) prefetch_to_write(line);
}

void CompressedInbox::prefetch_for_gather(Worker worker) const {
  prefetch(&admitted_);
  for (const void* line : readers_[worker].first_lines) prefetch(line);
}

void CompressedInbox::rewind(Worker worker) {
  Reader& reader = readers_[worker];
  reader.part = reader.claims = reader.slice = 0;
  reader.unread = {};
}

bool CompressedInbox::gather(Worker worker, Batcher& batcher) {
  batcher.restart();
  Reader& reader = readers_[worker];
  std::span<const Spike>& unread = reader.unread;
  while (unread.empty()) {
    if (!has_unread(worker)) return false;
    if (claim(worker, *parts_[reader.part])) continue;
    ++reader.part;
    reader.claims = reader.slice = 0;
  }
  while (!unread.empty() && !batcher.full()) {
    const std::span<const Spike> spikes = unread.first(std::min(unread.size(), spikes_per_lookup_));
    tables_.find(worker, spikes, reader.types, batcher);
    unread = unread.subspan(spikes.size());
  }
  return true;
}

std::uint64_t CompressedInbox::entries() const {
  std::uint64_t total = admitter_.entries;
  for (const Reader& reader : readers_) total += reader.entries;
  return total;
}

std::size_t CompressedInbox::buffer_bytes() const {
  const auto bytes_of_reader = [](const Reader& reader) {
    return reader.scratch.capacity() * sizeof(Spike) + reader.bucket_starts.capacity() * sizeof(std::size_t);
  };
  std::size_t bytes = bytes_of_reader(admitter_);
  for (const Reader& reader : readers_) bytes += bytes_of_reader(reader);
  for (std::size_t part = 0; part < parts_.size() && parts_[part]; ++part) {
    for (const std::vector<Spike>& list : parts_[part]->lists) bytes += list.capacity() * sizeof(Spike);
  }
  return bytes;
}

std::unique_ptr<Inbox> make_compressed_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers) {
  return tables.hands_over() ? make_shared_out_inbox(tables, router, options, workers)
                             : make_broadcast_inbox(tables, router, options, workers);
}

}  // namespace spikemux::tables
