#include "dynamics/stdp_alternatives.hpp"

#include <algorithm>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/tile_values.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dynamics/stdp_alternatives.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/stdp_equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

/// What one synapse has to do.
struct Task {
  double* weight;
  std::span<const std::int32_t> spikes;  ///< The target's, that potentiate.
  std::int32_t origin;                   ///< Their ages count from it.
  double gain;
  double target_trace;  ///< Still to decay by the exponent.
  double target_exponent;
};

/// From the target's cache line of recent spikes, unless those do not reach back far enough.
HWY_INLINE Task look_up(const StdpSetting& setting, const StdpRow& row, std::size_t i, std::int64_t horizon) {
  const auto now = static_cast<std::int32_t>(row.step - row.delays[i]);
  const auto origin =
      row.trace.first == 0 ? now : static_cast<std::int32_t>(row.trace.last_step - row.delays[i]);
  const RecentSpikes& recent = setting.history.impl().recent[row.targets[i]];
  std::span<const std::int32_t> steps = recent.steps;
  std::span<const double> traces = recent.traces;
  if (steps.front() > origin || steps[steps.size() - 2] >= now) {
    const PastSpikes& past = setting.history.impl().past[row.targets[i]];
    steps = past.steps;
    traces = past.traces;
  }
  const auto count_after = [steps](std::int64_t step) {
    const auto is_not_after = [step](std::int32_t spike) { return spike <= step; };
    return static_cast<std::size_t>(std::find_if(steps.rbegin(), steps.rend(), is_not_after) -
                                    steps.rbegin());
  };
  const auto since = steps.last(count_after(origin));
  const auto spikes = since.first(since.size() - count_after(std::min<std::int64_t>(now, origin + horizon)));
  Task task{&row.weights[i], spikes, origin, setting.parameters.lambda * row.trace.first, 0, 0};
  if (const std::size_t unseen = count_after(now - 1); unseen < traces.size()) {
    task.target_trace = traces.rbegin()[unseen];
    task.target_exponent = (now - steps.rbegin()[unseen]) * recent.trace_exponent;
  }
  return task;
}

void one_by_one(const StdpSetting& setting, std::span<const StdpRow> rows) {
  const StdpSynapse& rule = setting.parameters;
  const double exponent = trace_exponent(setting.step_ms, rule.tau_plus);
  const Step horizon = stdp_horizon(rule, setting.step_ms);
  for (const StdpRow& row : rows) {
    for (std::size_t i = 0; i < row.weights.size(); ++i) {
      const Task task = look_up(setting, row, i, horizon);
      double weight = *task.weight;
      for (const std::int32_t spike : task.spikes)
        weight = potentiated(weight, task.gain, rule.mu, (spike - task.origin) * exponent);
      *task.weight =
          depressed(weight, rule.lambda * rule.alpha, decayed(task.target_trace, task.target_exponent));
    }
  }
}

constexpr std::size_t most_tasks = 256;
using Values = std::array<double, most_tasks>;
constexpr hn::CappedTag<double, max_doubles> d;

/// In rounds of one spike each.
HWY_INLINE void potentiate_all(const StdpSetting& setting, std::span<Task> tasks) {
  const double exponent = trace_exponent(setting.step_ms, setting.parameters.tau_plus);
  const auto mu = hn::Set(d, setting.parameters.mu);
  std::array<Task*, most_tasks> queue{};
  Values weights{}, gains{}, exponents{};
  std::size_t size = 0;
  for (Task& task : tasks) {
    queue[size] = &task;
    size += task.spikes.empty() ? 0 : 1;
  }
  while (size > 0) {
    for (std::size_t i = 0; i < size; ++i) {
      weights[i] = *queue[i]->weight;
      gains[i] = queue[i]->gain;
      exponents[i] = (queue[i]->spikes.front() - queue[i]->origin) * exponent;
    }
    for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
      const auto weight = hn::LoadU(d, &weights[i]);
      const auto raised = potentiated(d, weight, hn::LoadU(d, &gains[i]), log_power(d, weight, mu),
                                      hn::LoadU(d, &exponents[i]));
      hn::StoreU(raised, d, &weights[i]);
    }
    std::size_t kept = 0;
    for (std::size_t i = 0; i < size; ++i) {
      Task* task = queue[i];
      *task->weight = weights[i];
      task->spikes = task->spikes.subspan(1);
      queue[kept] = task;
      kept += task->spikes.empty() ? 0 : 1;
    }
    size = kept;
  }
}

HWY_INLINE void depress_all(const StdpSynapse& rule, std::span<const Task> tasks) {
  Values traces{}, exponents{};
  for (std::size_t i = 0; i < tasks.size(); ++i) {
    traces[i] = tasks[i].target_trace;
    exponents[i] = tasks[i].target_exponent;
  }
  for (std::size_t i = 0; i < tasks.size(); i += hn::Lanes(d))
    hn::StoreU(decayed(d, hn::LoadU(d, &traces[i]), hn::LoadU(d, &exponents[i])), d, &traces[i]);
  for (std::size_t i = 0; i < tasks.size(); ++i)
    *tasks[i].weight = depressed(*tasks[i].weight, rule.lambda * rule.alpha, traces[i]);
}

void with_scalar_queue(const StdpSetting& setting, std::span<const StdpRow> rows) {
  const Step horizon = stdp_horizon(setting.parameters, setting.step_ms);
  std::vector<Task> tasks;
  tasks.reserve(most_tasks);
  const auto finish = [&]() HWY_ATTR {
    potentiate_all(setting, tasks);
    depress_all(setting.parameters, tasks);
    tasks.clear();
  };
  for (const StdpRow& row : rows) {
    for (std::size_t i = 0; i < row.weights.size(); ++i) {
      tasks.push_back(look_up(setting, row, i, horizon));
      if (tasks.size() == most_tasks) finish();
    }
  }
  finish();
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(one_by_one);
HWY_EXPORT(with_scalar_queue);

void learn_one_by_one(const StdpSetting& setting, std::span<const StdpRow> rows) {
  HWY_DYNAMIC_DISPATCH(one_by_one)(setting, rows);
}

void learn_with_scalar_queue(const StdpSetting& setting, std::span<const StdpRow> rows) {
  HWY_DYNAMIC_DISPATCH(with_scalar_queue)(setting, rows);
}

}  // namespace spikemux::sim
#endif
