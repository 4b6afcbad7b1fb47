// Reads a folder's record back beside the simulation, round after round, to find what decays between
// recoveries.
#pragma once

#include <atomic>
#include <mutex>

#include "checkpoint/record/check_times.hpp"
#include "checkpoint/record/reading_back.hpp"

namespace spikemux::checkpoint {

class Scrubber {
 public:
  Scrubber(const Context& context, CheckTimes times);

  /// Until stop(). `list_files` gives those that count. Throws Damage, and EpochEnded if it has fallen so far
  /// behind that a recovery must read the rest.
  void run(const std::function<std::vector<SegmentFile>()>& list_files);
  /// Both are safe from any thread.
  void stop();
  CheckTimes times() const;

 private:
  void make_round(std::vector<SegmentFile> files);
  /// Gives the bytes that it has read.
  std::uint64_t check(const SegmentFile& file, std::span<const SegmentFile> all) const;
  void throw_if_overdue() const;
  void set_times(CheckTimes times);

  const Context& context_;
  std::unique_ptr<Signal> signal_;
  std::atomic<bool> is_stopped_ = false;
  mutable std::mutex mutex_;
  CheckTimes times_;
};

}  // namespace spikemux::checkpoint
