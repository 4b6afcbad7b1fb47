// Compression::on and automatic. An entry names its source, and the receiver looks up the rows.
#include <algorithm>
#include <atomic>

#include "exchange/tables/inbox/inbox.hpp"
#include "exchange/tables/inbox/pulled_part.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

/// Each pulled part costs the application a pass through all its blocks, so none is a smaller share of the
/// last exchange.
constexpr std::size_t smallest_pulled_share = 10;

/// So many bring each worker ExchangeOptions::fewest_early_deliveries.
double fewest_early_spikes(const ExchangeOptions& options, const Tables& tables,
                           const routing::SourceRanges& subscribed) {
  std::uint64_t sources = options.placement.sources(), synapses = tables.slots();
  if (!subscribed.empty()) {
    sources = 0;
    for (const SourceRange range : subscribed) sources += range.end - range.first;
    synapses = std::max(synapses, options.expected_connections);
  }
  return 1.0 * options.fewest_early_deliveries * tables.workers * static_cast<double>(sources) /
         static_cast<double>(synapses + 1);
}

class CompressedInbox final : public Inbox {
 public:
  CompressedInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options, Workers& workers,
                  const routing::SourceRanges& subscribed)
      : tables_(tables),
        router_(router),
        readers_(tables.workers),
        spikes_per_lookup_(spikes_per_lookup(tables)),
        sources_(options.placement.sources()),
        fewest_early_spikes_(fewest_early_spikes(options, tables, subscribed)),
        most_pulled_parts_(options.pulls_in_parts ? PulledSpikes::most_parts : 1),
        spike_costs_(spike_costs(tables, options.placement)),
        workers_(workers),
        subscribed_(subscribed),
        parts_(options.placement.processes()) {}

  void connect() override {
    const SourceBitmap with_rows = tables_.slots() > 0 ? tables_.wanted(sources_, workers_) : SourceBitmap();
    const routing::Wish wish{with_rows.words(), subscribed_};
    router_.subscribe(wish);
    clear();
    if (subscribed_.empty()) return;
    const routing::SourceRanges heard = wish.outline(sources_);
    pulled_.resize(std::min(most_pulled_parts_, parts_.size()));
    for (std::size_t index = 0; index < pulled_.size(); ++index) {
      auto part = std::make_unique<PulledPart>(tables_, router_, sources_, heard);
      pulled_[index] = part.get();
      parts_[index] = std::move(part);
    }
  }

  void clear() override {
    admitted_.store(0, std::memory_order_relaxed);
    counts_.clear();
    admitted_blocks_ = admitted_spikes_ = counted_spikes_ = 0;
  }

  void begin(Interval interval, std::span<const Spike> fired, Ballot ballot) override {
    interval_ = interval;
    router_.begin(interval, fired, ballot);
  }

  void admit() override {
    while (counts_.size() < router_.packed_blocks())
      counted_spikes_ += counts_.emplace_back(router_.packed_count(counts_.size()));
    const std::size_t spikes = counted_spikes_ - admitted_spikes_;
    if (router_.is_complete()) {
      last_spikes_.store(counted_spikes_, std::memory_order_relaxed);
    } else if (!are_worth_a_part(spikes)) {
      return;
    }
    if (spikes == 0) return;

    const std::size_t index = admitted_.load(std::memory_order_relaxed);
    std::unique_ptr<AdmittedPart>& part = parts_[index];
    if (!part)
      part = tables_.hands_over() ? make_part_by_source(tables_, router_, spike_costs_)
                                  : make_part_by_target(tables_, router_, sources_);
    const std::size_t first = std::exchange(admitted_blocks_, counts_.size());
    admitted_spikes_ = counted_spikes_;
    timed([&] { part->divide({interval_, first, std::span(counts_).subspan(first), spikes}, admitter_); });
    admitted_.store(index + 1, std::memory_order_release);
  }

  std::size_t parts() const override { return admitted_.load(); }

  bool fills_parts(unsigned parts) const override {
    return pulled_.empty() &&
           static_cast<double>(last_spikes_.load(std::memory_order_relaxed)) >= parts * fewest_early_spikes_;
  }

  void prefetch_for_begin() const override {
    prefetch_to_write(&admitted_);
    for (const void* line : readers_[0].first_lines) prefetch_to_write(line);
  }

  void prefetch_for_gather(Worker worker) const override {
    prefetch(&admitted_);
    for (const void* line : readers_[worker].first_lines) prefetch(line);
  }

  void rewind(Worker worker) override {
    InboxReader& reader = readers_[worker];
    reader.part = reader.slice = 0;
    reader.unread = {};
  }

  bool has_unread(Worker worker) const override { return readers_[worker].part < admitted_.load(); }

  bool gather(Worker worker, Batcher& batcher) override {
    batcher.restart();
    InboxReader& reader = readers_[worker];
    while (reader.unread.empty()) {
      if (!has_unread(worker)) return false;
      if (parts_[reader.part]->next_slice(reader)) continue;
      ++reader.part;
      reader.slice = 0;
    }
    reader.look_up(tables_, worker, spikes_per_lookup_, batcher);
    return true;
  }

  bool help_to_pull(Worker worker, std::size_t part) override {
    return pulled(part) == nullptr || pulled_[part]->help(readers_[worker]);
  }

  const PulledSpikes::Index* pulled(std::size_t part) const override {
    return !pulled_.empty() && part < parts() ? &pulled_[part]->index() : nullptr;
  }

  std::uint64_t entries() const override {
    std::uint64_t total = admitter_.entries;
    for (const InboxReader& reader : readers_) total += reader.entries;
    return total;
  }

  std::size_t table_bytes() const override { return 0; }

  std::size_t buffer_bytes() const override {
    const auto bytes_of = [](const InboxReader& reader) {
      return reader.scratch.capacity() * sizeof(Spike) + reader.bucket_ends.capacity() * sizeof(std::size_t);
    };
    std::size_t bytes = bytes_of(admitter_);
    for (const InboxReader& reader : readers_) bytes += bytes_of(reader);
    for (std::size_t part = 0; part < parts_.size() && parts_[part]; ++part) bytes += parts_[part]->bytes();
    return bytes;
  }

 private:
  /// Whether so many spikes are admitted ahead of the rest.
  bool are_worth_a_part(std::size_t spikes) const {
    if (static_cast<double>(spikes) < fewest_early_spikes_) return false;
    return pulled_.empty() ||
           (parts() + 1 < pulled_.size() &&
            spikes * smallest_pulled_share >= last_spikes_.load(std::memory_order_relaxed));
  }

  const Tables& tables_;
  SpikeRouter& router_;
  std::vector<InboxReader> readers_;  // by worker
  std::size_t spikes_per_lookup_;
  std::uint64_t sources_;
  double fewest_early_spikes_;
  std::size_t most_pulled_parts_;
  std::vector<std::uint32_t> spike_costs_;
  Workers& workers_;
  const routing::SourceRanges& subscribed_;
  std::vector<PulledPart*> pulled_;  // all parts, if there are subscriptions
  // There is room for one part for each process, so that readers see no move.
  std::vector<std::unique_ptr<AdmittedPart>> parts_;

  alignas(64) std::atomic<std::size_t> admitted_ = 0;  // of `parts_`
  std::atomic<std::size_t> last_spikes_ = 0;           // of the last complete exchange
  Interval interval_;
  InboxReader admitter_;             // for the thread that admits
  std::vector<std::size_t> counts_;  // of spikes, by block
  std::size_t admitted_blocks_ = 0;
  std::size_t admitted_spikes_ = 0;
  std::size_t counted_spikes_ = 0;
};

}  // namespace

std::unique_ptr<Inbox> make_compressed_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers,
                                             const routing::SourceRanges& subscribed) {
  return std::make_unique<CompressedInbox>(tables, router, options, workers, subscribed);
}

}  // namespace spikemux::tables
