#include "launch/rehearsal/rehearsal.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cmath>

#include "launch/rank/report.hpp"
#include "launch/rehearsal/record_size.hpp"
#include "launch/rehearsal/warm_up.hpp"
#include "launch/system/binding.hpp"
#include "launch/system/cores.hpp"
#include "launch/system/limits.hpp"
#include "simulator/engine/plan.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr double longest_default_ms = 1000;
/// Frames are made in batches, while the clock stands. A larger one would show in the peak memory.
constexpr std::size_t batch_bytes = 2 << 20;
constexpr Duration binding_review_period = 100ms;

class ItemCounter final : public ItemWriter {
 public:
  void add(SourceId /*id*/, ByteView item) override { bytes += item.size(); }
  std::atomic<std::uint64_t> bytes = 0;
};

void check(const RehearsalRequest& request, const Settings& settings) {
  if (request.rank >= settings.processes) {
    throw InputError(
        fmt::format("--rank must be below --processes, {}, not {}", settings.processes, request.rank));
  }
  if (settings.engine.compression == Compression::off)
    throw InputError("--compression off cannot be rehearsed, since its senders need the tables of all ranks");
  const double highest_hz = 1000 / request.model.step_ms;
  if (request.rate_hz > highest_hz)
    throw InputError(fmt::format("--rate must be at most {:g} Hz, one spike in every step", highest_hz));
}

void check_memory(const RehearsalRequest& request, const Settings& settings, double rate_hz) {
  const double needed =
      sim::plan(request.model, settings.processes, request.layout.workers, settings.engine, rate_hz).peak_rss;
  const auto usable = static_cast<double>(usable_memory_bytes());
  if (needed <= usable) return;
  throw InputError(fmt::format(
      "{}: one of {} processes needs about {} of memory, and this machine has {}; `spikemux plan` shows what "
      "other layouts need",
      request.model.file.string(), settings.processes, size_text(needed), size_text(usable)));
}

Step steps_to_rehearse(const sim::Model& model, const Settings& settings) {
  const double ms =
      settings.duration_ms.value_or(std::min(longest_default_ms, model.last_step * model.step_ms));
  const double steps = std::round(ms / model.step_ms);
  if (steps < 1 || steps > max_step)
    throw InputError(
        fmt::format("a rehearsal takes 1 to {} steps, not {:g}; see --duration", max_step, steps));
  return static_cast<Step>(steps);
}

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

/// The warm-up counts the spikes of all neurons.
sim::Model with_all_recorded(sim::Model model) {
  for (sim::Population& population : model.populations) population.recorded = population.neurons.size;
  return model;
}

class Rehearsal {
 public:
  Rehearsal(const RehearsalRequest& request, const Settings& settings)
      : request_(request),
        model_(with_all_recorded(request.model)),
        cores_({}, request.layout.threads, request.layout.workers),
        workers_(make_thread_pool(cores_.workers(), [this](Worker worker) { binding_.enrol(worker); })),
        rank_(model_, settings, request.layout.machines, request.rank, *workers_) {}

  Report run(std::optional<Activity> given, Step last_step) {
    const Duration build = Clock::now() - began_;
    const Activity activity = warm_up(std::move(given));
    sim::Engine& engine = rank_.engine();
    const sim::EngineStats stats_before = engine.stats();
    const Traffic sent_before = rank_.traffic();
    const Traffic received_before = rank_.others().traffic();
    simulate(activity, last_step);
    const sim::EngineStats stats = since(stats_before, engine.stats());
    const Traffic sent = since(sent_before, rank_.traffic());
    const Traffic received = since(received_before, rank_.others().traffic());
    ItemCounter checkpoint;
    engine.save(checkpoint);

    Report report =
        report_of_one(request_.layout.machines, model_, request_.options,
                      {result_, stats, build, sent, interval_times_, workers_->size(), binding_.holds()});
    for (const char* key : {"record_digest", "delivery_digest"}) report.erase(key);
    const auto per_interval = [&](std::uint64_t total) {
      return static_cast<double>(total) / static_cast<double>(interval_times_.count());
    };
    const auto deliveries = static_cast<double>(result_.totals.at(sim::total_synaptic_events));
    const auto core_ns = [&](Duration time) {
      return deliveries > 0 ? static_cast<double>(time.count()) * workers_->size() / deliveries : 0;
    };
    const auto own_neurons = static_cast<double>(std::max<std::size_t>(1, rank_.neurons().size()));
    Report& forecast =
        report["rehearsal"] = {{"rank", request_.rank},
                               {"rate_hz", mean_rate_hz(model_, activity)},
                               {"own_rate_hz", static_cast<double>(result_.recorded_spikes) / own_neurons /
                                                   (last_step * model_.step_ms) * 1000},
                               {"delivery_core_ns", core_ns(stats.deliver)},
                               {"overall_core_ns", core_ns(result_.simulate)},
                               {"per_interval",
                                {{"deliveries", per_interval(result_.totals.at(sim::total_synaptic_events))},
                                 {"entries", per_interval(stats.exchange.entries)},
                                 {"bytes_received", per_interval(received.bytes_sent)},
                                 {"messages_received", per_interval(received.messages_sent)},
                                 {"bytes_sent", per_interval(sent.bytes_sent)},
                                 {"messages_sent", per_interval(sent.messages_sent)}}},
                               {"checkpoint_bytes", checkpoint.bytes.load()},
                               {"record_bytes", std::round(record_bytes(request_.model, activity))},
                               {"record_ms", model_.last_step * model_.step_ms}};
    for (std::size_t i = 0; i < activity.size(); ++i)
      forecast["rates_hz"][model_.populations[i].name] = activity[i].rate_hz;
    return report;
  }

 private:
  Activity warm_up(std::optional<Activity> given) {
    WarmUp warm_up(rank_);
    Activity activity = given ? *std::move(given) : warm_up.settle();
    if (request_.rate_hz) activity = at_mean_rate(model_, activity, *request_.rate_hz);
    activity = warm_up.balance(activity);
    rank_.restart();
    return activity;
  }

  void simulate(const Activity& activity, Step last_step) {
    for (Step step = 0, prepared = 0; step < last_step;) {
      while (prepared < last_step && rank_.others().prepared_bytes() < batch_bytes) {
        const Interval interval = interval_after(prepared, last_step, model_);
        rank_.prepare(interval, activity);
        prepared = interval.last;
      }
      workers_->run([](Worker) {});  // They have fallen asleep meanwhile.
      for (TimePoint start = Clock::now(); step < prepared;) {
        const Interval interval = interval_after(step, last_step, model_);
        result_.recorded_spikes += rank_.advance(interval).size();
        step = interval.last;
        if (step == last_step) rank_.engine().close();
        const TimePoint now = Clock::now();
        interval_times_.add(now - start);
        result_.simulate += now - std::exchange(start, now);
      }
    }
    result_.finished = true;
    result_.last_step = last_step;
    result_.totals = rank_.engine().totals();
  }

  const RehearsalRequest& request_;
  sim::Model model_;
  TimePoint began_ = Clock::now();
  Cores cores_;
  Binding binding_{cores_.of(0)};
  std::unique_ptr<Signal> ended_ = make_system_scheduler()->make_signal();
  std::jthread reviewer_{[this](const std::stop_token& end) {
    const std::stop_callback wake(end, [this] { ended_->notify(); });
    while (!ended_->wait(binding_review_period)) binding_.review(Clock::now());
  }};
  std::unique_ptr<Workers> workers_;
  LoneRank rank_;
  RunResult result_;
  Histogram interval_times_;
};

}  // namespace

Report rehearse(const RehearsalRequest& request) {
  const Settings settings = settings_from(request.options);
  check(request, settings);
  const Step last_step = steps_to_rehearse(request.model, settings);
  std::optional<Activity> given;
  if (!request.rates_from.empty()) given = activity_in_run(request.model, request.rates_from);
  check_memory(request, settings, given ? mean_rate_hz(request.model, *given) : request.rate_hz.value_or(5));

  return Rehearsal(request, settings).run(std::move(given), last_step);
}

}  // namespace spikemux::launch
