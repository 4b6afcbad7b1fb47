#include "launch/rank/core_judge.hpp"

#include <algorithm>
#include <cmath>

namespace spikemux::launch {

bool CoreJudge::Account::add(double lost_s, double seconds, double move_s, double patience,
                             double rest_of_run_s) {
  lost += lost_s;
  age += seconds;
  if (lost <= 0) *this = {};
  return lost > patience * move_s && lost / age * rest_of_run_s > move_s;
}

CoreJudge::Verdict CoreJudge::note(const Period& period, double move_s, double rest_of_run_s) {
  const double seconds = period.seconds;
  const double of_one_core = seconds / period.workers;
  if (period.queued_s < 0.1 * seconds) usual_wait_ = std::lerp(usual_wait_, period.waited_s / seconds, 0.3);

  // Where the workers share their work, a taken core costs less than one worker fewer would.
  const double held_up = std::min(period.waited_s - usual_wait_ * seconds, period.queued_s);
  const double by_staying = period.taken > 0 ? held_up - period.taken * of_one_core : -seconds;
  const double by_keeping_off = period.idle > 0 ? period.idle * of_one_core : -seconds;
  Verdict verdict = Verdict::stay;
  if (leaving_.add(by_staying, seconds, move_s, 1, rest_of_run_s)) {
    verdict = Verdict::leave;
  } else if (coming_back_.add(by_keeping_off, seconds, move_s, patience_, rest_of_run_s)) {
    verdict = Verdict::come_back;
    patience_ *= 2;
  }
  if (verdict != Verdict::stay) leaving_ = coming_back_ = {};
  return verdict;
}

}  // namespace spikemux::launch
