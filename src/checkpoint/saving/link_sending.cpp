#include "checkpoint/saving/link_sending.hpp"

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr Duration round_time = std::chrono::milliseconds(250);
/// The chunks that are under way should pass within this time.
constexpr Duration longest_queue = std::chrono::milliseconds(16);
constexpr auto least_window_bytes =
    static_cast<std::uint64_t>(ChunkWindow::beside_spikes) * stream_chunk_bytes;
constexpr auto most_window_bytes = static_cast<std::uint64_t>(ChunkWindow::with_slices) * stream_chunk_bytes;

/// Of the period, so that a link is verified and synced before that ends.
constexpr int percent_for_sending = 70;
/// A lower pace would spare the spikes nothing, and keep the background tasks awake for longer.
constexpr std::uint64_t speed_per_pace = 3;
/// A round at full speed slows the simulation, so few links begin with one.
constexpr std::uint64_t links_per_measurement = 4;
/// At a pace, a spike frame waits for one chunk at most. Smaller ones take more calls.
constexpr std::uint64_t chunks_per_second = 400;
constexpr std::uint64_t least_chunk_bytes = 16 << 10;

std::uint64_t speed_of(std::uint64_t bytes, Duration time) {
  return 1 + static_cast<std::uint64_t>(static_cast<double>(bytes) / to_seconds(time));
}

Duration time_for(std::uint64_t bytes, std::uint64_t speed) {
  return std::chrono::duration_cast<Duration>(std::chrono::seconds(1) *
                                              (static_cast<double>(bytes) / static_cast<double>(speed)));
}

/// For a path that is full.
std::uint64_t window_bytes_for(std::uint64_t speed) {
  const auto bytes = static_cast<std::uint64_t>(static_cast<double>(speed) * to_seconds(longest_queue));
  return std::clamp(bytes, least_window_bytes, most_window_bytes);
}

ChunkWindow window_of(std::uint64_t bytes, std::uint64_t chunk_bytes) {
  constexpr std::uint64_t most_chunks = 16;
  return static_cast<ChunkWindow>(std::min(bytes / chunk_bytes, most_chunks));
}

std::uint64_t chunk_bytes_at(std::uint64_t pace) {
  return pace == 0
             ? stream_chunk_bytes
             : std::clamp<std::uint64_t>(pace / chunks_per_second, least_chunk_bytes, stream_chunk_bytes);
}

}  // namespace

LinkSending::LinkSending(const Context& context, std::unique_ptr<PartWriter> part, const Chain& chain,
                         CopyPaths& paths, Duration period)
    : context_(context),
      part_(std::move(part)),
      layout_(context.ring.layout_for(chain)),
      id_(chain.links.back().id),
      paths_(paths),
      wanted_by_(context.communicator.scheduler().now() + period * percent_for_sending / 100),
      pace_(paths.links++ % links_per_measurement == 0 ? 0 : paths.bytes_per_second / speed_per_pace),
      window_bytes_(most_window_bytes) {
  part_->output().file().bypass_cache();  // The rounds then fill it bit by bit.
  part_->seal(header_of(context, *part_, {id_.step, id_.step}), context.run(), {}, {});
  begin_copy();
}

void LinkSending::begin_copy() {
  inflows_.clear();
  for (const Rank rank : layout_.copied_to(context_.rank(), nth_)) {
    copies_.emplace_back(context_.disk,
                         context_.folder_of(id_, StateKind::slices) / PartName{rank, true}.name());
    inflows_.push_back(inflow_to(copies_.back().file(), rank));
  }
  if (nth_ < layout_.holders_for(context_.rank()).size()) unsent_ = part_->sealed_bytes();
}

std::uint64_t LinkSending::send_round(TimePoint began) {
  Scheduler& scheduler = context_.communicator.scheduler();
  const std::uint64_t chunk_bytes = chunk_bytes_at(pace_);
  std::uint64_t bytes = 0;
  const auto next = [&](Bytes& chunk) {
    chunk.clear();
    if (unsent_ == 0) return;
    const Duration passed = scheduler.now() - began;
    const Duration due = pace_ == 0 ? passed : std::max(passed, time_for(bytes, pace_));
    if (bytes > 0 && due >= round_time) return;
    if (due > passed) scheduler.sleep(due - passed);
    read_chunk(part_->output().file(), part_->sealed_bytes() - unsent_, std::min(chunk_bytes, unsent_),
               chunk);
    bytes += chunk.size();
    unsent_ -= chunk.size();
  };
  std::optional<Outflow> outflow;
  if (const auto holders = layout_.holders_for(context_.rank()); nth_ < holders.size())
    outflow = {holders[nth_], next, window_of(window_bytes_, chunk_bytes)};
  std::vector<Inflow> inflows;
  inflows.reserve(inflows_.size());
  for (Inflow& each : inflows_) inflows.push_back({each.from, std::ref(each.take_chunk)});
  stream(context_.communicator, checkpoint_channel, std::move(outflow), std::move(inflows));
  return bytes;
}

void LinkSending::send_until(const std::function<bool()>& has_other_work) {
  for (bool yields = false; !yields && !is_complete_;) {
    const TimePoint began = context_.communicator.scheduler().now();
    const std::uint64_t bytes = send_round(began);
    yields = end_round(began, bytes, has_other_work());
  }
}

bool LinkSending::end_round(TimePoint began, std::uint64_t bytes, bool has_other_work) {
  Scheduler& scheduler = context_.communicator.scheduler();
  const Duration time = std::max(scheduler.now() - began, round_time);
  const auto left = static_cast<std::uint64_t>(std::max(wanted_by_ - scheduler.now(), round_time).count());
  const std::vector<std::uint64_t> most =
      all_reduce(context_.communicator, checkpoint_channel,
                 {unsent_, has_other_work ? 1U : 0U, unsent_ > 0 ? ~speed_of(bytes, time) : 0, left, bytes},
                 Reduction::max);
  const std::uint64_t unsent = most[0];
  const std::uint64_t speed = ~most[2];
  const Duration passed = scheduler.now() - began;
  time_ += pace_ == 0 ? passed : std::min(passed, time_for(most[4], paths_.bytes_per_second));
  if (unsent > 0) {
    const bool is_full = pace_ == 0 || speed < pace_ / 4 * 3;
    if (pace_ == 0) paths_.bytes_per_second /= 2;  // One round may have met a hiccup.
    paths_.bytes_per_second = std::max(paths_.bytes_per_second, speed);
    window_bytes_ = is_full ? window_bytes_for(speed) : most_window_bytes;
    paths_.window =
        window_of(window_bytes_for(is_full ? speed : paths_.bytes_per_second), stream_chunk_bytes);
    largest_ = std::max(largest_, unsent);
    const std::uint64_t needed =
        speed_of(unsent + (layout_.copy_count() - nth_ - 1) * largest_, Duration(most[3]));
    pace_ = std::max(needed, paths_.bytes_per_second / speed_per_pace);
  } else {
    ++nth_ < layout_.copy_count() ? begin_copy() : publish();
    time_ += scheduler.now() - began - passed;
  }
  return most[1] != 0;
}

void LinkSending::publish() {
  publish_link(context_, part_->output(), copies_, id_);
  context_.communicator.barrier(checkpoint_channel);
  is_complete_ = true;
}

}  // namespace spikemux::checkpoint
