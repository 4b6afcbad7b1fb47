#include "simulator/model/branches/twin_trains.hpp"

#include <functional>

#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/gain_parts.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/sections/twins.hpp"
#include "simulator/model/stimulus_values.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

/// The seed and the stream that twins share.
using Family = std::pair<std::uint64_t, Stream>;
using Twins = std::vector<const Stimulus*>;

Draws draws_of(const Stimulus& twin) { return twin.draws.value_or(Draws{.stream = twin.stream}); }

/// The stimuli that are `wanted`, in their turns. Of those with equal targets and delays, only the first.
std::map<Family, Twins> families_of(const Model& model, const std::function<bool(const Stimulus&)>& wanted) {
  std::multimap<TwinsTurn, const Stimulus*> turns;
  for (const Stimulus& each : model.stimuli) {
    if (wanted(each) && each.targets.size() > 0) turns.emplace(turn_of(model, each), &each);
  }
  std::map<Family, Twins> families;
  std::set<std::tuple<Family, SourceId, SourceId, std::uint32_t, std::vector<SourceId>, Digest>> seen;
  for (const auto& [turn, twin] : turns) {
    const Draws draws = draws_of(*twin);
    const Family family = {draws.seed_in_run(model.seed), draws.stream};
    const auto& [range, listed] = twin->targets;
    if (seen.emplace(family, draws.first_neuron, range.first, range.size, listed, std::get<Digest>(turn))
            .second)
      families[family].push_back(twin);
  }
  return families;
}

/// A stimulus's own delays to some neurons, and those that decide its trains.
struct Timing {
  Timing(const Model& model, const Stimulus& twin, std::span<const SourceId> neurons)
      : own(delays_of(model, twin, neurons)), twins(model, twin, neurons) {}

  /// How much later than a lone stimulus's its spikes arrive.
  std::int64_t lag(std::size_t nth) const { return std::int64_t{own[nth]} - twins[nth].value_or(own[nth]); }

  std::vector<Step> own;
  TwinsDelays twins;
};

/// With a delay that a neuron had in the origin, its spikes must arrive as they did. With a new one, either
/// the sending or the arrival must stay: a lone stimulus keeps the latter.
bool is_shifted(const Model& origin, const Twins& before, const Model& branch, const Stimulus& twin) {
  std::vector<SourceId> neurons(twin.targets.size());
  for (std::size_t nth = 0; nth < neurons.size(); ++nth) neurons[nth] = twin.targets[nth];
  const Timing now(branch, twin, neurons);
  std::vector<bool> sends_others(neurons.size()), keeps_arrivals(neurons.size());
  for (const Stimulus* old : before) {
    if (draws_of(*old).first_neuron != draws_of(twin).first_neuron ||
        overlap(old->targets.range, twin.targets.range) == 0)
      continue;
    const Timing then(origin, *old, neurons);
    for (std::size_t nth = 0; nth < neurons.size(); ++nth) {
      if (!old->targets.contains(neurons[nth]) ||
          then.own[nth] - then.lag(nth) == now.own[nth] - now.lag(nth))
        continue;
      if (then.own[nth] == now.own[nth]) return true;
      sends_others[nth] = true;
      if (then.lag(nth) == now.lag(nth)) keeps_arrivals[nth] = true;
    }
  }
  return sends_others != keeps_arrivals;
}

/// The origin's twins of each family in which one of the branch's is shifted, among those that are `wanted`.
std::vector<Twins> shifted_families(const Model& origin, const Model& branch,
                                    const std::function<bool(const Stimulus&)>& wanted) {
  const auto lags = [](const Stimulus* each) { return !each->earlier_twins.empty(); };
  std::map<Family, Twins> families = families_of(origin, is_drawn_by_arrival);
  std::vector<Twins> shifted;
  for (const auto& [family, now] : families_of(branch, wanted)) {
    const Twins& before = families[family];
    const auto shifts = [&](const Stimulus* each) { return is_shifted(origin, before, branch, *each); };
    if ((std::ranges::any_of(before, lags) || std::ranges::any_of(now, lags)) &&
        std::ranges::any_of(now, shifts))
      shifted.push_back(before);
  }
  return shifted;
}

/// Whether `first` reaches the counterparts of all targets of `later`, so that this decides no train.
bool covers(const Stimulus& first, const Stimulus& later) {
  const NeuronRange own = later.targets.range;
  const SourceId counterpart = own.first + draws_of(first).first_neuron - draws_of(later).first_neuron;
  return first.targets.listed.empty() && first.targets.contains(counterpart) &&
         first.targets.contains(counterpart + own.size - 1);
}

toml::table as_first_twin(const toml::table& section, Stream stream) {
  toml::table twin;
  for (const char* key : {"target", "neurons", "delay", "draws"}) {
    if (section.contains(key)) twin.insert(key, section[key]);
  }
  twin.insert("draws", toml::table{{"stream", stream}});
  return twin;
}

/// Empty if neither can have twins with delays that count.
std::optional<std::pair<Model, Model>> read_both(const toml::table& origin, Quirks quirks,
                                                 const toml::table& branch) {
  const auto has_draws = [](const toml::table& document) {
    return std::ranges::any_of(Table(document, "the model").tables("stimulus"),
                               [](const Table& each) { return each.find("draws").has_value(); });
  };
  if (!has_draws(origin) && !has_draws(branch)) return {};
  std::optional<Model> before = read_twins(origin, quirks), now = read_twins(branch, quirks);
  if (!before || !now) return {};
  return std::pair(std::move(*before), std::move(*now));
}

void add_first_twins(const toml::table& origin, Quirks quirks, toml::table& branch) {
  const auto models = read_both(origin, quirks, branch);
  if (!models) return;
  for (const Twins& family : shifted_families(models->first, models->second, is_drawn_by_arrival)) {
    Twins kept;
    for (const Stimulus* twin : family) {
      if (std::ranges::any_of(kept, [&](const Stimulus* each) { return covers(*each, *twin); })) continue;
      kept.push_back(twin);
      const toml::table& section = *origin["stimulus"][twin - models->first.stimuli.data()].as_table();
      branch.emplace<toml::array>(first_twin_key);
      branch[first_twin_key].as_array()->push_back(as_first_twin(section, twin->stream));
    }
  }
}

}  // namespace

void keep_twins_trains(const toml::table& origin, Quirks quirks, toml::table& branch) {
  toml::table written;
  if (toml::node* own = branch.get(first_twin_key)) move_into(written, first_twin_key, *own);
  branch.erase(first_twin_key);
  if (origin.contains(first_twin_key)) branch.insert(first_twin_key, origin[first_twin_key]);
  add_first_twins(origin, quirks, branch);
  const std::vector<toml::table*> inherited = sections_of(branch, first_twin_key);
  for (const Table& each : Table(written, "the model").tables(first_twin_key)) {
    if (std::ranges::none_of(inherited, [&](const toml::table* own) { return are_equal(own, &each.node()); }))
      each.refuse("a branch gets its first twins from its origin, which does not have this one; remove it");
  }
}

bool has_shifted_train(const toml::table& origin, Quirks quirks, const toml::table& branch, Step step) {
  const auto models = read_both(origin, quirks, branch);
  const auto goes_on = [&](const Stimulus& each) {
    const double delay = delay_in_steps(range_of(each.delay_ms).high, models->second.step_ms);
    return is_drawn_by_arrival(each) &&
           first_drawing_step(each.signal, static_cast<std::int64_t>(std::max(0.0, step + 1 - delay))) <=
               max_step;
  };
  return models && !shifted_families(models->first, models->second, goes_on).empty();
}

}  // namespace spikemux::sim
