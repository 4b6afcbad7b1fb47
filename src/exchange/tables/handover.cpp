#include "spikemux/detail/handover.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace spikemux::detail {
namespace {

constexpr std::size_t line_bytes = 64;
/// What a worker writes in a round should still be in its cache when it is read.
constexpr std::size_t most_bytes_per_sender = 512 << 10;

/// An odd number of cache lines, so that the lanes' heads fall into different cache sets.
std::size_t odd_lines(std::size_t bytes) { return ((bytes + line_bytes - 1) / line_bytes | 1) * line_bytes; }

}  // namespace

Handover::Handover(Worker workers) : senders_(workers), barrier_(workers) {
  for (Sender& sender : senders_) sender.lanes = LargeArray<Lane>(workers);
}

std::size_t Handover::longest_lane(Worker workers) { return odd_lines(most_bytes_per_sender / workers); }

Handover::Lane* Handover::begin(Worker worker, const Consumer& consumer) {
  Sender& sender = senders_[worker];
  sender.consumer = consumer;
  rewind(sender, std::max(sender.lane_bytes, odd_lines(consumer.item_bytes)));
  return sender.lanes.data();
}

void Handover::rewind(Sender& sender, std::size_t lane_bytes) {
  if (lane_bytes != sender.lane_bytes) {
    sender.memory = LargeArray<std::byte>(lane_bytes * workers());
    sender.lane_bytes = lane_bytes;
  }
  const std::size_t usable_bytes = lane_bytes - lane_bytes % sender.consumer.item_bytes;
  std::byte* first = sender.memory.data();
  for (Lane& lane : sender.lanes) {
    lane = {first, first + usable_bytes};
    prefetch_to_write(first);
    prefetch_to_write(first + line_bytes);
    first += lane_bytes;
  }
}

void Handover::make_room(Worker worker) {
  Sender& sender = senders_[worker];
  round(worker);
  // Lanes grow until an ordinary interval takes one round.
  const std::size_t longer = std::min(odd_lines(sender.lane_bytes * 3 / 2), longest_lane(workers()));
  rewind(sender, std::max(sender.lane_bytes, longer));
  if (sender.error) std::rethrow_exception(sender.error);
}

void Handover::finish(Worker worker, std::exception_ptr error) {
  Sender& sender = senders_[worker];
  if (!sender.error) sender.error = std::move(error);
  finished_.fetch_add(1, std::memory_order_relaxed);
  while (!round(worker)) rewind(sender, sender.lane_bytes);
  if (sender.error) std::rethrow_exception(std::exchange(sender.error, nullptr));
}

/// Returns whether it was the interval's last. After any other, the worker's lanes may be written again.
bool Handover::round(Worker worker) {
  barrier_.arrive_and_wait();
  const bool last = finished_.load(std::memory_order_relaxed) == workers();
  try {
    if (!senders_[worker].error) consume(worker);
  } catch (...) {
    senders_[worker].error = std::current_exception();
  }
  if (!last) barrier_.arrive_and_wait();
  return last;
}

void Handover::consume(Worker owner) {
  const auto first_of = [&](const Sender& sender) {
    return sender.memory.data() + owner * sender.lane_bytes;
  };
  const auto prefetch_lane = [&](const Sender& sender) {
    const std::byte* first = first_of(sender);
    const std::size_t bytes = static_cast<const std::byte*>(sender.lanes[owner].next) - first;
    for (std::size_t at = 0; at < std::min(bytes, prefetched_lane_bytes); at += line_bytes)
      prefetch(first + at);
  };
  for (const Sender& sender : senders_) prefetch(&sender.lanes[owner]);
  const Consumer& consumer = senders_[owner].consumer;
  // Each owner starts with its own lane, so that they do not all read from one cache at once.
  for (Worker turn = 0; turn < workers(); ++turn) {
    const Sender& sender = senders_[(owner + turn) % workers()];
    prefetch_lane(senders_[(owner + turn + 1) % workers()]);
    consumer.apply(consumer.visitor, first_of(sender), sender.lanes[owner].next);
  }
}

void Handover::refuse_owner(Worker owner) const {
  throw UsageError(fmt::format("there is no worker {} to send to: the exchange has {}", owner, workers()));
}

std::size_t Handover::bytes() const {
  std::size_t total = 0;
  for (const Sender& sender : senders_) total += sender.lanes.bytes() + sender.memory.bytes();
  return total;
}

}  // namespace spikemux::detail
