#include "exchange/tables/inbox/postings.hpp"

#include <fmt/format.h>

namespace spikemux::tables {

Postings::Postings(const Tables& tables, std::uint64_t sources)
    : tables_(tables),
      sources_(sources),
      order_(order_for(tables)),
      spikes_per_lookup_(spikes_per_lookup(tables)),
      workers_(tables.workers),
      last_lists_(sources) {}

/// Lists are read as they come, so only one list can keep a source's spikes in order.
void Postings::claim_sources(Worker worker, std::span<const Spike> fired) {
  const std::uint64_t first = (workers_[worker].round + 1) * workers_.size();
  for (const Spike spike : fired) {
    const std::uint64_t last = last_lists_[spike.source].exchange(first + worker, std::memory_order_relaxed);
    if (last >= first && last != first + worker) {
      throw UsageError(fmt::format("workers {} and {} have both posted spikes of source {} in one interval",
                                   last - first, worker, spike.source));
    }
  }
}

void Postings::post(Worker worker, Interval interval, std::span<const Spike> fired) {
  if (interval.first != interval.last) claim_sources(worker, fired);
  PerWorker& own = workers_[worker];
  const std::size_t turn = ++own.round % 2;
  List& list = own.lists[turn];
  list.many.resize(fired.size() > list.few.size() ? fired.size() : 0);
  group::shrink_after_burst(list.many);
  Spike* const place = list.many.empty() ? list.few.data() : list.many.data();
  list.spikes = {place, std::ranges::copy(fired, place).out};
  // Readers keep a list's order within each source. Most lists come by step or by source, and need no sort.
  const auto by_source = [](Spike spike) { return std::pair(spike.source, spike.step); };
  if (!std::ranges::is_sorted(fired, {}, &Spike::step) && !std::ranges::is_sorted(fired, {}, by_source))
    std::ranges::sort(place, place + fired.size(), {}, by_source);
  list.round.store(own.round, std::memory_order_release);

  own.interval = interval;
  own.reader.entries += fired.size();
  for (const PerWorker& other : workers_) own.awaited.push_back(&other.lists[turn]);
}

bool Postings::has_news(Worker worker) const {
  const PerWorker& own = workers_[worker];
  return std::ranges::any_of(own.awaited, [&](const List* list) { return list->round == own.round; });
}

void Postings::read(Worker worker, Batcher& batcher, RowReader& rows) {
  PerWorker& own = workers_[worker];
  // The lists are in other cores' caches. Asking for all first lets the waits overlap.
  for (const List* list : own.awaited) prefetch(list);
  own.arrived.clear();
  std::erase_if(own.awaited, [&](const List* list) {
    if (list->round != own.round) return false;
    constexpr std::size_t most_prefetched = 64;
    for (std::size_t i = 0; i < std::min(list->spikes.size(), most_prefetched);
         i += line_bytes / sizeof(Spike))
      prefetch(&list->spikes[i]);
    own.arrived.push_back(list);
    return true;
  });
  // Every worker makes a copy, so a burst goes in parts.
  constexpr std::size_t most_copied = 4096;
  for (const List* list : own.arrived) {
    for (std::span<const Spike> rest = list->spikes; !rest.empty();) {
      const std::span some = rest.first(std::min(rest.size(), most_copied - own.spikes.size()));
      own.spikes.insert(own.spikes.end(), some.begin(), some.end());
      rest = rest.subspan(some.size());
      if (!rest.empty()) read_copies(worker, batcher, rows);
    }
  }
  read_copies(worker, batcher, rows);
}

void Postings::read_copies(Worker worker, Batcher& batcher, RowReader& rows) {
  PerWorker& own = workers_[worker];
  sort_if_it_pays(order_, sources_, own.interval, own.spikes, own.reader);
  for (own.reader.unread = own.spikes; !own.reader.unread.empty();) {
    batcher.restart();
    own.reader.look_up(tables_, worker, spikes_per_lookup_, batcher);
    batcher.sort_by_type();
    for (RowBatch batch = batcher.next(); !batch.rows.empty(); batch = batcher.next())
      rows.read(batch.type, batch.rows);
  }
  own.spikes.clear();
}

std::uint64_t Postings::spikes() const {
  std::uint64_t sum = 0;
  for (const PerWorker& own : workers_) sum += own.reader.entries;
  return sum;
}

std::size_t Postings::bytes() const {
  std::size_t spikes = 0;
  for (const PerWorker& own : workers_)
    spikes += own.lists[0].many.capacity() + own.lists[1].many.capacity() + own.spikes.capacity() +
              own.reader.scratch.capacity();
  return spikes * sizeof(Spike) + last_lists_.size() * sizeof(std::uint64_t);
}

}  // namespace spikemux::tables
