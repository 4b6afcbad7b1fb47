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
Step prepare_batch(LoneRank& rank, const Activity& activity, Step step, Step last_step) {
  while (step < last_step && rank.others().prepared_bytes() < batch_bytes) {
    const Interval interval = interval_after(step, last_step, rank.model());
    rank.prepare(interval, activity);
    step = interval.last;
  }
  rank.wake_workers();
  return step;
}

}  // namespace

TimedRun time_run(LoneRank& rank, const Activity& activity, Step last_step) {
  TimedRun run{.result = {},
               .stats = rank.engine().stats(),
               .interval_times = {},
               .sent = rank.traffic(),
               .received = rank.others().traffic()};
  for (Step step = 0; step < last_step;) {
    const Step prepared = prepare_batch(rank, activity, step, last_step);
    for (TimePoint start = Clock::now(); step < prepared;) {
      const Interval interval = interval_after(step, last_step, rank.model());
      run.result.recorded_spikes += rank.advance(interval).size();
      step = interval.last;
      if (step == last_step) rank.engine().close();
      const TimePoint now = Clock::now();
      run.interval_times.add(now - start);
      run.result.simulate += now - std::exchange(start, now);
    }
  }
  run.result.finished = true;
  run.result.last_step = last_step;
  run.result.totals = rank.engine().totals();
  run.stats = since(run.stats, rank.engine().stats());
  run.sent = since(run.sent, rank.traffic());
  run.received = since(run.received, rank.others().traffic());
  return run;
}

}  // namespace spikemux::launch
