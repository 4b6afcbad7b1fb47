#include "spikemux/trace.hpp"

#include <algorithm>
#include <utility>

#include "exchange/group/trace_json.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux {
namespace {

std::int64_t now_ns(Scheduler& scheduler) { return Duration(scheduler.now().time_since_epoch()).count(); }

/// Collective. How far this process's clock is ahead of rank 0's, if both leave a barrier at the same time.
std::int64_t clock_offset_ns(Communicator& communicator) {
  std::vector<std::uint64_t> own(15);
  for (std::uint64_t& time : own) {
    communicator.barrier(Channel::main);
    time = now_ns(communicator.scheduler());
  }
  const std::vector<std::uint64_t> first =
      all_reduce(communicator, Channel::main,
                 communicator.rank() == 0 ? own : std::vector<std::uint64_t>(own.size()), Reduction::sum);
  std::vector<std::int64_t> offsets;
  for (std::size_t i = 0; i < own.size(); ++i)
    offsets.push_back(static_cast<std::int64_t>(own[i] - first[i]));
  std::ranges::sort(offsets);
  return offsets[offsets.size() / 2];
}

}  // namespace

void Trace::add(Kind kind, std::uint32_t value) {
  const std::lock_guard lock(mutex_);
  if (kind == Kind::begin) {
    intervals_.emplace_back();
    if (intervals_.size() > most_intervals_) intervals_.pop_front();
  }
  if (!intervals_.empty()) intervals_.back().push_back({now_ns(scheduler_), kind, value});
}

Trace::Kind Trace::enter(Kind phase) {
  if (phase != phase_) add(phase);
  return std::exchange(phase_, phase);
}

std::string Trace::gather(Communicator& communicator) const {
  const std::int64_t offset_ns = clock_offset_ns(communicator);
  std::vector<Event> own;
  for (const std::vector<Event>& events : intervals_) own.insert(own.end(), events.begin(), events.end());
  for (Event& event : own) event.time_ns -= offset_ns;
  std::vector<Parcel> parcels(1);
  ByteWriter(parcels[0].bytes).array(own);
  parcels = communicator.all_to_all(Channel::main, std::move(parcels));

  std::vector<std::vector<Event>> by_rank;
  for (const Parcel& parcel : parcels) {
    by_rank.resize(communicator.size());
    by_rank[parcel.peer] = ByteReader(parcel.bytes).array<Event>();
  }
  return trace_json(std::move(by_rank), communicator.machines());
}

}  // namespace spikemux
