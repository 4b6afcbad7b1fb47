#include "checkpoint/saving/spare_room.hpp"

#include <algorithm>

namespace spikemux::checkpoint {
namespace {

/// How far the forecast of a run's growth may be too high.
constexpr double forecast_error = 2;

std::uint64_t bytes_in(Disk& disk, const Path& folder) try {
  return disk.used_bytes(folder);
} catch (const DiskError&) {  // Whoever needs its files will report that.
  return 0;
}

}  // namespace

std::uint64_t bytes_of_state(const Context& context, const NeededState& state) {
  std::uint64_t bytes = 0;
  for (const Path& states : states_and_copies_in(context.folder, state.kind))
    bytes += bytes_in(context.disk, states / state.id.name());
  return bytes;
}

/// Two more saves, the steps that are yet to be kept, and the rest of the record.
double SpareRoom::needed_of(double free) const {
  if (!newest_ || newest_->id.step == 0) return 0;
  const Step saved = newest_->id.step;
  const Step last = std::max(saved, context_.called_for);
  double own = 0;
  double built_on = 0;
  Step oldest = saved;
  for (const NeededState& state : states_needed_by(*newest_)) {
    (state.id == newest_->id && !state.is_link ? own : built_on) +=
        static_cast<double>(bytes_of_state(context_, state));
    oldest = std::min(oldest, state.id.step);
  }
  const auto ratio = [](Step one, Step other) {
    return static_cast<double>(one) / static_cast<double>(other);
  };
  double growth =
      static_cast<double>(bytes_in(context_.disk, record_in(context_.folder))) * ratio(last - saved, saved);
  if (keep_period_ > 0) {
    const Step to_keep = last / keep_period_ - saved / keep_period_;
    // Kept steps share what they build on, until the run has renewed it.
    const double renewed = ratio(keep_period_, std::max(keep_period_, saved - oldest));
    growth += static_cast<double>(to_keep) * (own + built_on * renewed);
  }
  // A run that cannot reach its last step in this room is one that its user will stop or thin out.
  return 2 * (own + built_on) + (growth <= forecast_error * free ? growth : free / 2);
}

// With a budget, each measurement walks the whole folder.
bool SpareRoom::take(std::uint64_t bytes) {
  const auto wanted = static_cast<double>(bytes);
  if (wanted > left_ && !is_measured_) {
    const std::uint64_t told = context_.disk.free_bytes(context_.folder);
    const auto free = static_cast<double>(told);
    if (!needed_) needed_ = told == ~std::uint64_t{0} ? 0 : needed_of(free);
    left_ = std::max(0.0, free - *needed_);
    is_measured_ = true;
  }
  if (wanted > left_) return false;
  left_ -= wanted;
  is_measured_ = is_measured_ && bytes == 0;
  return true;
}

}  // namespace spikemux::checkpoint
