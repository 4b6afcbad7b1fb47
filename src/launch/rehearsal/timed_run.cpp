#include "launch/rehearsal/timed_run.hpp"

#include <utility>

namespace spikemux::launch {
namespace {

using Clock = std::chrono::steady_clock;

/// Frames are made in batches. A larger one would show in the peak memory.
constexpr std::size_t batch_bytes = 2 << 20;

sim::EngineStats since(const sim::EngineStats& before, sim::EngineStats now) {
  const auto reduce = [](Duration& time, Duration earlier) { time -= std::min(time, earlier); };
  reduce(now.update, before.update);
  reduce(now.deliver, before.deliver);
  reduce(now.sample, before.sample);
  reduce(now.wait_for_workers, before.wait_for_workers);
  reduce(now.exchange.busy, before.exchange.busy);
  reduce(now.exchange.waiting, before.exchange.waiting);
  now.exchange.entries -= before.exchange.entries;
  return now;
}

Traffic since(Traffic before, Traffic now) {
  return {now.bytes_sent - before.bytes_sent, now.messages_sent - before.messages_sent};
}

/// Returns the last step that has its frames.
Step prepare_batch(LoneRank& rank, const Activity& activity, std::span<const RateCourse> courses, Step step,
                   Step last_step) {
  while (step < last_step && rank.others().prepared_bytes() < batch_bytes) {
    const Interval interval = interval_after(step, last_step, rank.model());
    rank.prepare(interval, in_interval(activity, courses, step / rank.model().interval_steps));
    step = interval.last;
  }
  return step;
}

}  // namespace

void Lockstep::meet() {
  const std::uint32_t round = barrier_.gate().value();
  barrier_.arrive();
  while (!barrier_.gate().wait_while(round, std::chrono::milliseconds(100))) {
    if (const std::exception_ptr failure = ranks_.failure()) std::rethrow_exception(failure);
  }
}

Step Lockstep::least(Step own) {
  least_ = max_step;
  meet();
  for (Step known = least_; own < known && !least_.compare_exchange_weak(known, own);) continue;
  meet();
  return least_;
}

TimedRun time_run(LoneRank& rank, const Activity& activity, std::span<const RateCourse> courses,
                  Step last_step, Lockstep& lockstep) {
  TimedRun run{.result = {},
               .stats = rank.engine().stats(),
               .interval_times = {},
               .sent = rank.traffic(),
               .received = rank.others().traffic()};
  Duration waited{};
  for (Step step = 0, prepared = 0; step < last_step;) {
    prepared = prepare_batch(rank, activity, courses, prepared, last_step);
    const Step prepared_by_all = lockstep.least(prepared);
    rank.wake_workers();
    lockstep.meet();
    for (TimePoint start = Clock::now(); step < prepared_by_all;) {
      const Interval interval = interval_after(step, last_step, rank.model());
      run.result.recorded_spikes += rank.advance(interval).size();
      step = interval.last;
      if (step == last_step) rank.engine().close();
      const TimePoint done = Clock::now();
      lockstep.meet();
      const TimePoint now = Clock::now();
      waited += now - done;
      run.interval_times.add(now - start);
      run.result.simulate += now - std::exchange(start, now);
    }
  }
  run.result.finished = true;
  run.result.last_step = last_step;
  run.result.totals = rank.engine().totals();
  run.stats = since(run.stats, rank.engine().stats());
  run.stats.exchange.waiting += waited;
  run.sent = since(run.sent, rank.traffic());
  run.received = since(run.received, rank.others().traffic());
  return run;
}

}  // namespace spikemux::launch
