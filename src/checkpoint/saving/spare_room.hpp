// A run can do without the copies of its kept steps, so they get only the room that the rest of it does not
// need. See journal/bugs/2763-copies-of-kept-steps-take-the-room-of-the-rest.md.
#pragma once

#include "checkpoint/saving/retention.hpp"

namespace spikemux::checkpoint {

/// What the files of a state take on this disk, as far as it tells.
std::uint64_t bytes_of_state(const Context& context, const NeededState& state);

/// For a site's leader, and for one series of copies.
class SpareRoom {
 public:
  /// The run goes on from `newest`, and keeps a step every `keep_period` unless that is 0.
  SpareRoom(const Context& context, std::optional<SavedCheckpoint> newest, Step keep_period)
      : context_(context), newest_(std::move(newest)), keep_period_(keep_period) {}

  /// False if copies of so many bytes do not fit.
  bool take(std::uint64_t bytes);

 private:
  double needed_of(double free) const;

  const Context& context_;
  std::optional<SavedCheckpoint> newest_;
  Step keep_period_;
  std::optional<double> needed_;
  double left_ = 0;
  bool is_measured_ = false;  // Nothing has been taken since.
};

}  // namespace spikemux::checkpoint
