#include "checkpoint/saving/link_sending.hpp"

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr Duration round_time = std::chrono::milliseconds(250);
/// The chunks that are under way should pass within this time.
constexpr Duration longest_queue = std::chrono::milliseconds(16);
constexpr auto least_window = static_cast<std::uint64_t>(ChunkWindow::beside_spikes);
constexpr auto most_window = static_cast<std::uint64_t>(ChunkWindow::with_slices);

std::uint64_t window_for(std::uint64_t bytes, Duration time) {
  const std::uint64_t chunks = bytes / stream_chunk_bytes * longest_queue / std::max(time, round_time);
  return std::clamp(chunks, least_window, most_window);
}

}  // namespace

LinkSending::LinkSending(const Context& context, std::unique_ptr<PartWriter> part, const Chain& chain,
                         ChunkWindow window)
    : context_(context),
      part_(std::move(part)),
      layout_(context.ring.layout_for(chain)),
      id_(chain.links.back().id),
      window_(window) {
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
  if (nth_ < layout_.holders_for(context_.rank()).size()) next_chunk_ = chunks_of(part_->output().file());
}

std::uint64_t LinkSending::send_round(TimePoint end) {
  std::uint64_t bytes = 0;
  const auto next = [&](Bytes& chunk) {
    chunk.clear();
    if (!next_chunk_ || (bytes > 0 && context_.communicator.scheduler().now() >= end)) return;
    next_chunk_(chunk);
    bytes += chunk.size();
    if (chunk.empty()) next_chunk_ = {};
  };
  std::optional<Outflow> outflow;
  if (const auto holders = layout_.holders_for(context_.rank()); nth_ < holders.size())
    outflow = {holders[nth_], next, window_};
  std::vector<Inflow> inflows;
  inflows.reserve(inflows_.size());
  for (Inflow& each : inflows_) inflows.push_back({each.from, std::ref(each.take_chunk)});
  stream(context_.communicator, checkpoint_channel, std::move(outflow), std::move(inflows));
  return bytes;
}

void LinkSending::send_until(const std::function<bool()>& has_other_work) {
  Scheduler& scheduler = context_.communicator.scheduler();
  for (bool yields = false; !yields && !is_complete_;) {
    const TimePoint began = scheduler.now();
    const std::uint64_t bytes = send_round(began + round_time);
    const std::uint64_t window = next_chunk_ ? window_for(bytes, scheduler.now() - began) : most_window;
    const std::vector<std::uint64_t> most =
        all_reduce(context_.communicator, checkpoint_channel,
                   {next_chunk_ ? 1U : 0U, has_other_work() ? 1U : 0U, most_window - window}, Reduction::max);
    yields = most[1] != 0;
    if (most[0] != 0) {
      window_ = static_cast<ChunkWindow>(most_window - most[2]);
    } else {
      ++nth_ < layout_.copy_count() ? begin_copy() : publish();
    }
    time_ += scheduler.now() - began;
  }
}

void LinkSending::publish() {
  publish_link(context_, part_->output(), copies_, id_);
  context_.communicator.barrier(checkpoint_channel);
  is_complete_ = true;
}

}  // namespace spikemux::checkpoint
