#include "checkpoint/saving/link_sending.hpp"

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr Duration round_time = std::chrono::milliseconds(250);
/// Of the period, so that a link is verified and synced before that ends.
constexpr int percent_for_sending = 70;
/// Of its path's speed. A lower pace would disturb the workers as much, and for longer.
constexpr std::uint64_t percent_of_speed = 75;
/// One of so many goes at full speed.
constexpr std::uint64_t rounds_per_measurement = 12;
/// At that pace, a spike frame waits for one chunk at most. Smaller ones would take more calls.
constexpr Duration chunk_time = std::chrono::milliseconds(3);
constexpr std::uint64_t least_chunk_bytes = 32 << 10;
/// The chunks of a checkpoint that are under way should pass within this time.
constexpr Duration longest_queue = std::chrono::milliseconds(16);

std::uint64_t speed_of(std::uint64_t bytes, Duration time) {
  return 1 + static_cast<std::uint64_t>(static_cast<double>(bytes) / to_seconds(time));
}

Duration time_for(std::uint64_t bytes, std::uint64_t speed) {
  return std::chrono::duration_cast<Duration>(std::chrono::seconds(1) *
                                              (static_cast<double>(bytes) / static_cast<double>(speed)));
}

std::uint64_t bytes_in(Duration time, std::uint64_t speed) {
  return static_cast<std::uint64_t>(static_cast<double>(speed) * to_seconds(time));
}

ChunkWindow window_for(std::uint64_t speed) {
  return static_cast<ChunkWindow>(std::clamp(bytes_in(longest_queue, speed) / stream_chunk_bytes,
                                             static_cast<std::uint64_t>(ChunkWindow::beside_spikes),
                                             static_cast<std::uint64_t>(ChunkWindow::with_slices)));
}

}  // namespace

LinkSending::LinkSending(const Context& context, std::unique_ptr<PartWriter> part, const Chain& chain,
                         ChunkWindow window, Duration period)
    : context_(context),
      part_(std::move(part)),
      layout_(context.ring.layout_for(chain)),
      id_(chain.links.back().id),
      window_(window),
      wanted_by_(context.communicator.scheduler().now() + period * percent_for_sending / 100) {
  part_->seal(header_of(context, *part_, {id_.step, id_.step}), context.run(), {}, {});
  begin_copy();
}

void LinkSending::begin_copy() {
  inflows_.clear();
  rounds_ = speed_ = pace_ = 0;  // It takes another path.
  for (const Rank rank : layout_.copied_to(context_.rank(), nth_)) {
    copies_.emplace_back(context_.disk,
                         context_.folder_of(id_, StateKind::slices) / PartName{rank, true}.name());
    inflows_.push_back(inflow_to(copies_.back().file(), rank));
  }
  if (nth_ < layout_.holders_for(context_.rank()).size()) unsent_ = part_->sealed_bytes();
}

std::uint64_t LinkSending::send_round(TimePoint began) {
  Scheduler& scheduler = context_.communicator.scheduler();
  const std::uint64_t chunk_bytes =
      pace_ == 0
          ? stream_chunk_bytes
          : std::clamp<std::uint64_t>(bytes_in(chunk_time, speed_), least_chunk_bytes, stream_chunk_bytes);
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
    outflow = {holders[nth_], next, ChunkWindow::with_slices};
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
  const Duration time = scheduler.now() - began;
  speed_ = std::max(speed_, speed_of(bytes, std::max(time, round_time)));
  const Duration at_full_speed = pace_ == 0 ? time : std::min(time, time_for(bytes, speed_));
  const Duration left = std::max(wanted_by_ - scheduler.now(), round_time);
  const auto count_of = [](Duration span) { return static_cast<std::uint64_t>(span.count()); };
  const std::vector<std::uint64_t> most = all_reduce(
      context_.communicator, checkpoint_channel,
      {unsent_, has_other_work ? 1U : 0U, unsent_ > 0 ? ~speed_ : 0, count_of(left), count_of(at_full_speed)},
      Reduction::max);
  time_ += Duration(most[4]);
  if (most[0] > 0) {
    window_ = window_for(~most[2]);
    const std::uint64_t later = (layout_.copy_count() - nth_ - 1) * part_->sealed_bytes();
    const std::uint64_t needed = speed_of(unsent_ + later, Duration(most[3]));
    pace_ = ++rounds_ % rounds_per_measurement == 0 ? 0 : std::max(needed, speed_ * percent_of_speed / 100);
  } else {
    const TimePoint sent = scheduler.now();
    ++nth_ < layout_.copy_count() ? begin_copy() : publish();
    time_ += scheduler.now() - sent;
  }
  return most[1] != 0;
}

void LinkSending::publish() {
  publish_link(context_, part_->output(), copies_, id_);
  context_.communicator.barrier(checkpoint_channel);
  is_complete_ = true;
}

}  // namespace spikemux::checkpoint
