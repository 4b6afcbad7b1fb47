#include "checkpoint/record/scrubber.hpp"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "checkpoint/epoch/failure.hpp"

namespace spikemux::checkpoint {
namespace {

/// The calendar may jump, as after a machine has slept.
constexpr Duration longest_wait = std::chrono::minutes(1);

}  // namespace

Scrubber::Scrubber(const Context& context, CheckTimes times)
    : context_(context), signal_(context.communicator.scheduler().make_signal()), times_(times) {}

void Scrubber::run(const std::function<std::vector<SegmentFile>()>& list_files) {
  while (!is_stopped_) {
    const Duration wait = CheckRules(context_.record_policy).time_to_round(times());
    if (wait > Duration()) {
      signal_->wait(std::min(wait, longest_wait));
    } else {
      make_round(list_files());
    }
  }
}

void Scrubber::make_round(std::vector<SegmentFile> files) {
  const RecordPolicy& policy = context_.record_policy;
  CheckTimes round = times();
  if (round.round_through == 0) round.round_began = CheckRules(policy).now();
  const auto end_of = [](const SegmentFile& file) { return file.id.range.last; };
  std::ranges::sort(files, {}, end_of);
  for (auto file = std::ranges::upper_bound(files, round.round_through, {}, end_of); file != files.end();
       ++file) {
    if (is_stopped_) return;
    throw_if_overdue();
    const std::chrono::duration<double> pause(static_cast<double>(check(*file, files)) /
                                              static_cast<double>(policy.check_bytes_per_second));
    if (file + 1 == files.end()) break;
    if (end_of(file[1]) > end_of(*file)) {
      round.round_through = end_of(*file);
      set_times(round);
    }
    if (!CheckRules(policy).must_hurry(round)) signal_->wait(std::chrono::ceil<Duration>(pause));
  }
  set_times({.all_since = round.round_began});
}

std::uint64_t Scrubber::check(const SegmentFile& file, std::span<const SegmentFile> all) const {
  const Path path = file.path(context_);
  std::optional<Damage> damage;
  try {
    // Otherwise these rounds would keep the file in memory, and never see the disk.
    if (const auto cached = damage_if_broken(path, [&] { return context_.disk.open(path); }))
      cached->drop_from_cache();
    return read_back(context_, file);
  } catch (const Damage& found) {
    damage = found;
  }
  // It was merged into a new one. If it was lost, the keeper sees the gap.
  if (has_vanished(context_.disk, path)) return 0;
  throw_with_further(context_, *damage, all);
}

void Scrubber::throw_if_overdue() const {
  if (CheckRules(context_.record_policy).is_overdue(times()))
    std::rethrow_exception(go_back(context_, "a part of the record has not been read back for too long"));
}

void Scrubber::stop() {
  is_stopped_ = true;
  signal_->notify();
}

CheckTimes Scrubber::times() const {
  const std::lock_guard lock(mutex_);
  return times_;
}

void Scrubber::set_times(CheckTimes times) {
  const std::lock_guard lock(mutex_);
  times_ = times;
}

}  // namespace spikemux::checkpoint
