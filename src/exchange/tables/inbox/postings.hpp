// Spikes that the workers of a lone process show each other, so that each can read them as they come.
//
// A worker posts a list only when all have read its last but one. So two lists for each take turns.
#pragma once

#include <atomic>

#include "exchange/tables/inbox/spike_order.hpp"

namespace spikemux::tables {

class Postings {
 public:
  Postings(const Tables& tables, std::uint64_t sources);

  /// Whether the worker has read a list of every worker for each of its own.
  bool has_read_all(Worker worker) const { return workers_[worker].awaited.empty(); }
  void post(Worker worker, Interval interval, std::span<const Spike> fired);
  /// Whether a list has come that the worker has not read.
  bool has_news(Worker worker) const;
  void read(Worker worker, Batcher& batcher, RowReader& rows);

  std::uint64_t spikes() const;
  std::size_t bytes() const;

 private:
  /// A few spikes travel in the line that tells of them.
  struct alignas(line_bytes) List {
    std::atomic<std::uint64_t> round = 0;
    std::span<const Spike> spikes;
    std::array<Spike, 5> few;
    alignas(line_bytes) std::vector<Spike> many;
  };
  struct PerWorker {
    alignas(page_bytes) std::array<List, 2> lists;
    alignas(page_bytes) std::uint64_t round = 0;
    Interval interval;
    std::vector<const List*> awaited;
    std::vector<const List*> arrived;
    std::vector<Spike> spikes;
    InboxReader reader;
  };

  void claim_sources(Worker worker, std::span<const Spike> fired);
  void read_copies(Worker worker, Batcher& batcher, RowReader& rows);

  const Tables& tables_;
  std::uint64_t sources_;
  SpikeOrder order_;
  std::size_t spikes_per_lookup_;
  std::vector<PerWorker> workers_;
  std::vector<std::atomic<std::uint64_t>>
      last_lists_;  // by source: the round times the workers, plus the worker
};

}  // namespace spikemux::tables
