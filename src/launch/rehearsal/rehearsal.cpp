#include "launch/rehearsal/rehearsal.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cmath>

#include "launch/rank/report.hpp"
#include "launch/rehearsal/record_size.hpp"
#include "launch/rehearsal/timed_run.hpp"
#include "launch/rehearsal/warm_up.hpp"
#include "launch/system/binding.hpp"
#include "launch/system/child_process.hpp"
#include "launch/system/cores.hpp"
#include "launch/system/limits.hpp"
#include "launch/system/shared_array.hpp"
#include "simulator/engine/plan/plan.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr double longest_default_ms = 1000;
constexpr double typical_rate_hz = 5;
/// So many give the rates within a few percent.
constexpr std::uint64_t sampled_neurons = 16384;
constexpr Duration binding_review_period = 100ms;

class ItemCounter final : public ItemWriter {
 public:
  void add(SourceId /*id*/, ByteView item) override { bytes += item.size(); }
  std::atomic<std::uint64_t> bytes = 0;
};

void check(const RehearsalRequest& request, const Settings& settings) {
  if (request.rank >= settings.processes) {
    throw InputError(
        fmt::format("--rank must be below --processes, {}, not {}", settings.processes, *request.rank));
  }
  if (settings.engine.compression == Compression::off)
    throw InputError("--compression off cannot be rehearsed, since its senders need the tables of all ranks");
  const double highest_hz = 1000 / request.model.step_ms;
  if (request.rate_hz > highest_hz)
    throw InputError(fmt::format("--rate must be at most {:g} Hz, one spike in every step", highest_hz));
}

void check_memory(const RehearsalRequest& request, const Settings& settings, Rank ranks, double rate_hz) {
  const double needed =
      ranks *
      sim::plan(request.model, settings.processes, request.layout.workers, settings.engine, rate_hz).peak_rss;
  const auto usable = static_cast<double>(usable_memory_bytes());
  if (needed <= usable) return;
  throw InputError(fmt::format(
      "{}: the model is too large for this machine's memory: {} of {} processes would need about {}, and "
      "there are {}; `spikemux plan` shows what other layouts need",
      request.model.file.string(), ranks, settings.processes, size_text(needed), size_text(usable)));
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

/// The warm-up counts the spikes of all neurons.
sim::Model with_all_recorded(sim::Model model) {
  for (sim::Population& population : model.populations) population.recorded = population.neurons.size;
  return model;
}

/// One of the machine's ranks, on its cores. The thread that makes it is its first worker.
struct RehearsedRank {
  RehearsedRank(const sim::Model& model, const Settings& settings, const AssumedLayout& layout, Rank number,
                std::span<const unsigned> cores)
      : binding(cores),
        workers(make_thread_pool(layout.workers, [this](Worker worker) { binding.enrol(worker); })),
        rank(model, settings, layout.machines, number, *workers) {}

  TimePoint began = Clock::now();
  Binding binding;
  std::unique_ptr<Signal> ended = make_system_scheduler()->make_signal();
  std::jthread reviewer{[this](const std::stop_token& end) {
    const std::stop_callback wake(end, [this] { ended->notify(); });
    while (!ended->wait(binding_review_period)) binding.review(Clock::now());
  }};
  std::unique_ptr<Workers> workers;
  LoneRank rank;
  Duration build = Clock::now() - began;
  WarmUp warm_up{rank};
  Activity activity;
  TimedRun run;
};

/// Finds the rates on a rank of a run that deals its neurons out one by one. That rank's memory must not
/// count as the rehearsed one's.
Activity settle_on_a_sample(sim::Model model, Settings settings, const PartialActivity& known) {
  const SharedArray<PopulationActivity> found(known.size());
  settings.processes = static_cast<Rank>(
      std::clamp<std::uint64_t>(model.neurons() / sampled_neurons, settings.processes, max_processes));
  settings.engine.shares.clear();
  settings.engine.delivery.block_neurons = 1;
  // The rates are the same by target, and single neurons are then far quicker to wire.
  for (sim::Projection& projection : model.projections) projection.by_source = false;
  settings.routing = Routing::automatic;
  say("finding the rates");
  run_in_child([&] {
    const AssumedLayout layout(settings, {});
    const std::unique_ptr<Workers> workers = make_thread_pool(layout.workers);
    LoneRank rank(model, settings, layout.machines, 0, *workers);
    std::ranges::copy(WarmUp(rank).settle(known), found.begin());
  });
  return {found.begin(), found.end()};
}

/// The rates that the rehearsed rank does not have to find itself.
PartialActivity known_activity(const RehearsalRequest& request, const Settings& settings,
                               const Placement& placement) {
  PartialActivity known =
      !request.measured ? PartialActivity(request.model.populations.size()) : request.measured->means;
  if (are_fair_samples(placement) || std::ranges::all_of(known, [](auto each) { return each.has_value(); }))
    return known;
  const Activity settled = settle_on_a_sample(with_all_recorded(request.model), settings, known);
  return {settled.begin(), settled.end()};
}

Report traffic_per_interval(const TimedRun& run) {
  const auto mean = [&](std::uint64_t total) {
    return static_cast<double>(total) / static_cast<double>(run.interval_times.count());
  };
  return {{"deliveries", mean(run.result.totals.at(sim::total_synaptic_events))},
          {"entries", mean(run.stats.exchange.entries)},
          {"bytes_received", mean(run.received.bytes_sent)},
          {"messages_received", mean(run.received.messages_sent)},
          {"bytes_sent", mean(run.sent.bytes_sent)},
          {"messages_sent", mean(run.sent.messages_sent)}};
}

Report forecasts_of(RehearsedRank& rehearsed, const RehearsalRequest& request) {
  const sim::Model& model = request.model;
  const RunResult& result = rehearsed.run.result;
  const auto deliveries = static_cast<double>(result.totals.at(sim::total_synaptic_events));
  const auto core_ns = [&](Duration time) {
    return deliveries > 0 ? static_cast<double>(time.count()) * request.layout.workers / deliveries : 0;
  };
  const auto neurons = static_cast<double>(std::max<std::size_t>(1, rehearsed.rank.neurons().size()));
  const double span_s = result.last_step * model.step_ms / 1000;
  ItemCounter checkpoint;
  Replayer* const learning = rehearsed.rank.engine().replayer();
  learning != nullptr ? learning->save_slices(0, checkpoint) : rehearsed.rank.engine().save(checkpoint);
  const std::uint64_t weight_bytes = learning != nullptr ? learning->replayable_bytes() : 0;

  Report forecasts = {{"rank", rehearsed.rank.number()},
                      {"own_rate_hz", static_cast<double>(result.recorded_spikes) / neurons / span_s},
                      {"rate_hz", mean_rate_hz(model, rehearsed.activity)},
                      {"delivery_core_ns", core_ns(rehearsed.run.stats.deliver)},
                      {"overall_core_ns", core_ns(result.simulate)},
                      {"per_interval", traffic_per_interval(rehearsed.run)},
                      {"checkpoint_bytes", checkpoint.bytes + weight_bytes},
                      {"weight_bytes", weight_bytes},
                      {"record_bytes", std::round(record_bytes(model, rehearsed.activity))},
                      {"record_ms", model.last_step * model.step_ms}};
  // A brief one cannot be measured, since it goes by all processes' spikes in flight.
  if (learning != nullptr && sim::can_replay(model)) {
    const Settings settings = settings_from(request.options);
    forecasts["brief_checkpoint_bytes"] =
        std::round(sim::plan(model, settings.processes, request.layout.workers, settings.engine,
                             forecasts["rate_hz"].get<double>())
                       .brief_bytes());
  }
  for (std::size_t i = 0; i < model.populations.size(); ++i)
    forecasts["rates_hz"][model.populations[i].name] = rehearsed.activity[i].rate_hz;
  return forecasts;
}

/// The `ranks` of the machine share this process, which had `bare_bytes` without them.
Report report_on(RehearsedRank& rehearsed, const RehearsalRequest& request, Rank ranks,
                 std::uint64_t bare_bytes) {
  Report forecasts = forecasts_of(rehearsed, request);  // first, since saving takes memory
  const TimedRun& run = rehearsed.run;
  Report report = report_of_one(request.layout.machines, request.model, request.options,
                                {run.result, run.stats, rehearsed.build, run.sent, run.interval_times,
                                 request.layout.workers, rehearsed.binding.holds()});
  for (const char* key : {"record_digest", "sample_digest", "delivery_digest"}) report.erase(key);
  report["total_peak_rss_bytes"] = report["memory_bytes"]["peak_rss"] =
      bare_bytes + (peak_rss_bytes() - bare_bytes) / ranks;
  report["block_size"] = rehearsed.rank.placement().block_size();
  report["rehearsal"] = std::move(forecasts);
  return report;
}

}  // namespace

Report rehearse(const RehearsalRequest& request) {
  const Settings settings = settings_from(request.options);
  check(request, settings);
  const Step last_step = steps_to_rehearse(request.model, settings);
  const AssumedLayout& layout = request.layout;
  check_memory(request, settings,
               layout.machines.ranks_on(layout.machines.of(request.rank.value_or(0))).size(),
               request.rate_hz.value_or(typical_rate_hz));
  const Placement placement = settings.engine.placement(request.model, settings.processes);
  const PartialActivity known = known_activity(request, settings, placement);
  const Rank rank =
      request.rank ? *request.rank : RankInputs(request.model, placement).most_loaded(with_guesses(known));
  const std::span<const Rank> ranks = layout.machines.ranks_on(layout.machines.of(rank));
  const auto count = static_cast<Rank>(ranks.size());

  // The ranks of a machine compete for its caches and memory, so all of them play.
  const sim::Model model = with_all_recorded(request.model);
  const std::uint64_t bare_bytes = peak_rss_bytes();
  const Cores cores({.count = count, .total = count}, layout.threads, layout.workers);
  const std::unique_ptr<Workers> side_by_side = make_thread_pool(count);
  std::vector<std::unique_ptr<RehearsedRank>> rehearsed(count);
  say(fmt::format("building {}", name_ranks(ranks)));
  side_by_side->run([&](Worker i) {
    rehearsed[i] = std::make_unique<RehearsedRank>(model, settings, layout, ranks[i], cores.of(i));
  });

  say("warming up");
  Activity activity;
  const Worker chosen = rank - ranks.front();
  side_by_side->run([&](Worker i) {
    if (i == chosen) activity = rehearsed[i]->warm_up.settle(known);
  });
  if (request.rate_hz) activity = at_mean_rate(model, activity, *request.rate_hz);
  side_by_side->run([&](Worker i) {
    rehearsed[i]->activity = rehearsed[i]->warm_up.balance(activity);
    rehearsed[i]->rank.restart();
  });
  say(fmt::format("timing {:.10g} ms", last_step * model.step_ms));
  // An area's bursts fall on the ranks that have its blocks, and the others wait for those.
  const bool follows_course = request.measured && !are_fair_samples(placement);
  const auto courses = follows_course ? std::span(request.measured->courses) : std::span<const RateCourse>();
  Lockstep lockstep(*side_by_side);
  side_by_side->run([&](Worker i) {
    rehearsed[i]->run = time_run(rehearsed[i]->rank, rehearsed[i]->activity, courses, last_step, lockstep);
  });
  return report_on(*rehearsed[chosen], request, count, bare_bytes);
}

}  // namespace spikemux::launch
