#include "simulator/model/sections/twins.hpp"

#include <fmt/format.h>

#include "simulator/model/sections/sections.hpp"
#include "simulator/model/values/values.hpp"
#include "simulator/numerics/random.hpp"
#include "simulator/space/layer.hpp"

namespace spikemux::sim {
namespace {

/// Which random numbers a section takes from its stream or its `draws`.
struct StreamUse {
  std::pair<std::uint64_t, Stream> stream;  ///< With its seed.
  std::int64_t first = 0;                   ///< The neurons, as the stream counts them.
  std::int64_t end = 0;
  unsigned purposes = 0;
  std::size_t position = 0;  ///< Of the section.
  bool has_draws = false;
};

unsigned bit_if(bool is_drawn, Purpose purpose) {
  return is_drawn ? 1U << static_cast<unsigned>(purpose) : 0;
}

bool is_constant(const Distribution& value) { return value.kind == Distribution::Kind::constant; }
bool has_one_delay(const Stimulus& each) {
  return is_constant(each.delay_ms) || each.delay_ms.min == each.delay_ms.max;
}
bool takes_sections_stream(const Distribution& value) { return !is_constant(value) && !value.draws; }

StreamUse use_of(const Model& model, std::size_t position, Stream own, const std::optional<Draws>& given,
                 NeuronRange neurons, unsigned purposes) {
  const Draws draws = given.value_or(Draws{.stream = own});
  const std::int64_t first = std::int64_t{neurons.first} - draws.first_neuron;
  return {{draws.seed_in_run(model.seed), draws.stream},
          first,
          first + neurons.size,
          purposes,
          position,
          given.has_value()};
}

std::vector<StreamUse> uses_of_stimuli(const Model& model) {
  std::vector<StreamUse> uses;
  for (const Stimulus& each : model.stimuli) {
    const auto* current = std::get_if<Current>(&each.signal);
    const unsigned purposes =
        bit_if(first_drawing_step(each.signal) <= max_step, Purpose::stimulus_spikes) |
        bit_if(current != nullptr && current->has_noise(), Purpose::stimulus_noise) |
        bit_if(each.listed_weights.empty() && takes_sections_stream(each.weight), Purpose::stimulus_weight) |
        bit_if(each.listed_delays_ms.empty() && takes_sections_stream(each.delay_ms),
               Purpose::stimulus_delay);
    uses.push_back(use_of(model, uses.size(), each.stream, each.draws, each.targets.range, purposes));
  }
  return uses;
}

std::vector<StreamUse> uses_of_projections(const Model& model) {
  std::vector<StreamUse> uses;
  for (const Projection& each : model.projections) {
    const unsigned purposes = bit_if(draws_pairs(each.rule), Purpose::connection) |
                              bit_if(takes_sections_stream(each.weight), Purpose::connection_weight) |
                              bit_if(takes_sections_stream(each.delay_ms), Purpose::connection_delay);
    uses.push_back(use_of(model, uses.size(), each.stream, each.draws, each.targets, purposes));
  }
  return uses;
}

std::vector<StreamUse> uses_of_positions(const Model& model, std::span<const Table> tables) {
  std::vector<StreamUse> uses;
  for (const Population& each : model.populations) {
    const bool is_drawn = each.layer && each.layer->is_drawn;
    const auto draws = is_drawn ? read_draws(tables[uses.size()].get("positions").table()) : std::nullopt;
    uses.push_back(use_of(model, uses.size(), each.stream, draws, {0, each.neurons.size},
                          bit_if(is_drawn, Purpose::position)));
  }
  return uses;
}

void refuse_unasked_twins(std::span<const StreamUse> uses, std::span<const Table> tables) {
  for (const StreamUse& asking : uses) {
    const Stream stream = asking.stream.second;
    if (!asking.has_draws || stream >= uses.size()) continue;
    const StreamUse& other = uses[stream];
    if (other.has_draws || tables[stream].find("stream") || other.stream != asking.stream ||
        (other.purposes & asking.purposes) == 0 || other.first >= asking.end || asking.first >= other.end)
      continue;
    tables[asking.position].refuse(fmt::format(
        "these draws have stream {0}, which is the position of the {1} at {2}, so both would get the same "
        "random numbers; give the draws a stream of {3} or more, or give that {1} stream = {0} if you want "
        "twins",
        stream, tables[stream].key(), tables[stream].origin(), std::max<std::size_t>(uses.size(), 1000)));
  }
}

/// Equal for twins whose targets get the same train after the same delay.
Digest digest_of_delays(const Model& model, const Stimulus& stimulus) {
  const SourceId first = stimulus.draws.value_or(Draws()).first_neuron;
  Distribution delay = stimulus.delay_ms;
  if (has_one_delay(stimulus))
    return value_digest(Distribution::constant(shortest_delay(delay, model.step_ms)));
  if (delay.draws) delay.draws->first_neuron -= first;
  std::vector<double> listed = stimulus.listed_delays_ms;
  for (std::size_t nth = 0; nth < stimulus.listed_delays_ms.size(); ++nth)
    listed.push_back(stimulus.targets[nth] - first);
  return listed.empty() ? value_digest(delay) : value_digest(listed);
}

/// As if none of its rates were 0.
std::int64_t first_possible_step(const Stimulus& stimulus) {
  StimulusSettings settings = stimulus.settings;
  for (const StimulusParameter& each : stimulus.model->parameters) {
    if (each.form == StimulusParameter::Form::rate) settings.values[each.name] = {1};
    if (each.form == StimulusParameter::Form::rates) std::ranges::fill(settings.values[each.name], 1);
  }
  return first_drawing_step(stimulus.model->signal(settings));
}

/// At each target, the twin that sends first decides the train. So neither their order nor a later twin
/// changes it.
void delay_twins(std::span<const StreamUse> uses, Model& model) {
  struct Twin {
    TwinsTurn precedence;
    const StreamUse* use;
    std::shared_ptr<const Stimulus> copy = {};
    Digest delays() const { return std::get<Digest>(precedence); }
  };
  const auto stimulus_of = [&, own = model.stimuli.size()](const StreamUse& use) -> Stimulus& {
    return use.position < own ? model.stimuli[use.position] : model.first_twins[use.position - own];
  };
  std::vector<Twin> twins;
  for (const StreamUse& use : uses) {
    TwinsTurn turn = turn_of(model, stimulus_of(use));
    if (const auto nth = static_cast<std::int64_t>(use.position) - std::ssize(model.stimuli); nth >= 0)
      std::get<0>(turn) = nth - std::ssize(model.first_twins);
    twins.push_back({turn, &use});
  }
  if (std::ranges::adjacent_find(twins, std::not_equal_to(), &Twin::delays) == twins.end()) return;
  std::ranges::sort(twins, {}, &Twin::precedence);
  for (auto twin = twins.begin(); twin != twins.end(); ++twin) {
    const StreamUse& own = *twin->use;
    Stimulus& stimulus = stimulus_of(own);
    twin->copy = std::make_shared<const Stimulus>(stimulus);
    bool differs = false;
    for (const Twin& earlier : std::span(twins.begin(), twin)) {
      const StreamUse& other = *earlier.use;
      if (other.first >= own.end || own.first >= other.end) continue;
      stimulus.earlier_twins.push_back(earlier.copy);
      differs = differs || earlier.delays() != twin->delays();
      if (other.first <= own.first && own.end <= other.end && earlier.copy->targets.listed.empty()) break;
    }
    if (!differs) stimulus.earlier_twins = {};
  }
}

void delay_all_twins(std::vector<StreamUse> uses, Model& model) {
  std::erase_if(uses,
                [&](const StreamUse& use) { return !is_drawn_by_arrival(model.stimuli[use.position]); });
  for (std::size_t position = model.stimuli.size(); const Stimulus& each : model.first_twins)
    uses.push_back(use_of(model, position++, each.stream, each.draws, each.targets.range, 0));
  std::ranges::sort(uses, {}, [](const StreamUse& use) { return std::pair(use.stream, use.first); });
  for (auto first = uses.begin(), next = first; first != uses.end(); first = next) {
    std::int64_t end = first->end;
    while (++next != uses.end() && next->stream == first->stream && next->first < end)
      end = std::max(end, next->end);
    delay_twins({first, next}, model);
  }
}

}  // namespace

bool is_drawn_by_arrival(const Stimulus& stimulus) {
  const auto* modulated =
      std::get_if<ModulatedSpikes>(&stimulus.signal);  // A shared train goes by its sending.
  return modulated != nullptr ? !modulated->is_shared
                              : std::holds_alternative<PoissonSpikes>(stimulus.signal);
}

std::int64_t first_drawing_step(const StimulusSignal& signal, std::int64_t from) {
  constexpr std::int64_t never = std::int64_t{max_step} + 1;
  const auto first_above = [&](const Stretches& all, double least) {
    const std::span<const Stretch> rates = from_step(all, from);
    const auto found = std::ranges::find_if(rates, [&](const Stretch& each) { return each.value > least; });
    return found == rates.end() ? +never : std::max(found->first, from);
  };
  if (const auto* spikes = std::get_if<PoissonSpikes>(&signal)) return first_above(spikes->rate_hz, 0);
  const auto* spikes = std::get_if<ModulatedSpikes>(&signal);
  return spikes == nullptr ? never : first_above(spikes->rate_hz, -std::abs(spikes->wave.amplitude));
}

TwinsTurn turn_of(const Model& model, const Stimulus& twin) {
  const std::int64_t drawing = first_drawing_step(twin.signal);
  return {drawing > max_step ? first_possible_step(twin) : drawing, !has_one_delay(twin),
          shortest_delay(twin.delay_ms, model.step_ms), digest_of_delays(model, twin)};
}

void match_twins(const Table& document, Model& model) {
  if (!document.quirks().has(Quirk::shared_streams)) {
    const std::vector<Table> populations = document.tables("population");
    refuse_unasked_twins(uses_of_positions(model, populations), populations);
    refuse_unasked_twins(uses_of_projections(model), document.tables("projection"));
    refuse_unasked_twins(uses_of_stimuli(model), document.tables("stimulus"));
  }
  if (!document.quirks().has(Quirk::undelayed_twins)) delay_all_twins(uses_of_stimuli(model), model);
}

}  // namespace spikemux::sim
