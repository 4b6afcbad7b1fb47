#include "checkpoint/record/check_times.hpp"

#include <algorithm>

namespace spikemux::checkpoint {
namespace {

/// One an hour, by default.
constexpr std::int64_t rounds_in_a_period = 7 * 24;

RecordPolicy::CalendarTime time_by(const RecordPolicy& policy) {
  if (policy.calendar) return policy.calendar();
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

}  // namespace

CheckRules::CheckRules(const RecordPolicy& policy)
    : now_(time_by(policy).time_since_epoch().count()), period_(policy.check_period.count()) {}

Step CheckRules::spared_through(const CheckTimes& times) const {
  if (is_recent(times.all_since)) return max_step;
  return is_recent(times.round_began) ? static_cast<Step>(times.round_through) : 0;
}

CheckTimes CheckRules::after_recovery(const CheckTimes& times) const {
  if (is_recent(times.all_since)) return times;
  return {.all_since = spared_through(times) > 0 ? times.round_began : now_};
}

Duration CheckRules::time_to_round(const CheckTimes& times) const {
  if (times.round_through > 0) return {};
  return std::chrono::milliseconds(
      std::max<std::int64_t>(0, period_ / rounds_in_a_period - age_of(times.all_since)));
}

}  // namespace spikemux::checkpoint
