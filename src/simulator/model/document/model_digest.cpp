#include "simulator/model/given_weights.hpp"
#include "simulator/model/members.hpp"
#include "simulator/model/projection_space.hpp"
#include "simulator/model/removed_pairs.hpp"
#include "simulator/model/sections/population_draws.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/synapse_values.hpp"
#include "simulator/numerics/expression.hpp"
#include "simulator/stimuli/poisson_generator.hpp"
#include "simulator/stimuli/spike_generator.hpp"

namespace spikemux::sim {
namespace {

/// A parameter that came after release 0.2.1 counts only where it is used, so adding one changes no digest.
bool is_later_default(const NeuronModel& model, std::uint32_t key, const NeuronValue& value) {
  const auto* given = std::get_if<Distribution>(&value);
  return (key & NeuronParameter::named_key) != 0 && given != nullptr &&
         given->kind == Distribution::Kind::constant &&
         given->mean * given->scale ==
             std::ranges::find(model.parameters, key, &NeuronParameter::key)->default_value;
}

/// A key that came after release 0.2.1 is added with its name, and only where it is used.
class Digester {
 public:
  template <class... Values>
  void operator()(const Values&... values) {
    (add(values), ...);
  }
  Digest result() const { return digest_; }

 private:
  template <class T>
  requires std::is_integral_v<T> || std::is_enum_v<T>
  void add(T value) { digest_ = mix(digest_ ^ static_cast<std::uint64_t>(value)); }
  void add(double value) { add(std::bit_cast<std::uint64_t>(value + 0.0)); }  // -0 is a spelling of 0.

  void add(std::string_view key) { add(checksum(std::as_bytes(std::span(key)))); }

  template <class... Ts>
  void add(const std::variant<Ts...>& value) {
    std::visit([&](const auto& alternative) { (*this)(value.index(), alternative); }, value);
  }
  template <class T>
  void add(const std::vector<T>& values) {
    add(values.size());
    for (std::size_t position = 0; position < values.size(); ++position) {
      add(values[position]);
      if constexpr (requires(T value) { value.stream; }) {
        if (values[position].stream != position) (*this)(std::string_view("stream"), values[position].stream);
      }
    }
  }

  void add(const NeuronRange& range) { (*this)(range.first, range.size); }
  void add(const Members& members) {
    add(members.runs().size());
    for (const Members::Run& run : members.runs()) (*this)(run.first, run.size, run.step);
  }
  void add(const Distribution& d) {
    if (d.expression) return (*this)(d.kind, d.expression->whole().digest, d.scale, d.draws);
    (*this)(d.kind, d.mean, d.std, d.min, d.max, d.scale);
    if (d.clips) add(std::string_view("clip"));
    add(d.draws);
  }
  void add(const std::optional<Draws>& d) {
    if (d)
      (*this)(std::string_view("draws"), d->seed.has_value(), d->seed.value_or(0), d->stream, d->first_neuron,
              d->first_step);
    if (d && d->reseeding) (*this)(std::string_view("later_seed"), d->reseeding->first, d->reseeding->later);
  }
  void add(const Gain& gain) {
    add(gain.to);
    if (gain.from != 1) (*this)(std::string_view("from"), gain.from);
    for (const Gain::Pair& each : gain.steps) (*this)(std::string_view("step"), each.from, each.to);
    for (const Gain::Pair& each : gain.exact) (*this)(std::string_view("exact"), each.from, each.to);
    for (const SetWeights& each : gain.set)
      (*this)(std::string_view("set"), each.are_columns, each.sources, each.targets, each.weights);
  }
  void add(SetWeights::Ids ids) { (*this)(ids.first, ids.last); }
  void add(const SynapseModel& model) {
    if (const DefinedModel* own = as_defined(model)) return (*this)(own->definition->content, own->values);
    // Up to release 0.8.2, a model and its first five parameters went by their positions.
    constexpr std::array<std::string_view, 6> numbered = {"static_synapse",      "tsodyks2_synapse",
                                                          "stdp_pl_synapse_hom", "tsodyks_synapse",
                                                          "stdp_synapse",        "stdp_synapse_hom"};
    const std::size_t number = std::ranges::find(numbered, name_of(model)) - numbered.begin();
    const std::size_t released_parameters = number < numbered.size() ? 5 : 0;
    number < numbered.size() ? add(number) : add(name_of(model));
    std::size_t position = 0;
    for_each_parameter(model, [&](std::string_view name, double value, SynapseCondition /*condition*/) {
      if (position++ < released_parameters) return add(value);
      if (value != synapse_parameter(synapse_models()[model.index()], name)) (*this)(name, value);
    });
  }
  void add(const SynapseTypeSpec& type) {
    add(type.model);
    if (type.transmitter) (*this)(std::string_view("volume_transmitter"), *type.transmitter);
    for (const IndividualParameter& each : type.individual)
      (*this)(std::string_view("individual"), each.name);
    if (type.is_silent) add(std::string_view("silent"));
    if (type.visits) (*this)(std::string_view("visits"), type.visits->slice, type.visits->deliver_interval);
    for (const RulePhase& phase : type.schedule)
      (*this)(std::string_view("phase"), phase.start, SynapseTypeSpec{"", phase.model});
    if (const auto& n = type.normalization)
      (*this)(std::string_view("normalization"), n->interval, n->start, n->stop, n->goal, n->is_mean,
              n->shifts);
  }
  void add(const Population& p) {
    (*this)(p.neurons, p.model->number, p.recorded);
    if (p.model->equations != nullptr) add(p.model->content);
    for (const auto& [key, value] : p.parameters) {
      if (!is_later_default(*p.model, key, value)) (*this)(key, value);
    }
    for (const auto& [key, values] : p.port_parameters) (*this)(key, values);
    if (p.tau_minus_at_spikes) (*this)(std::string_view("tau_minus_at_spikes"), *p.tau_minus_at_spikes);
    if (!p.silent.empty())
      (*this)(std::string_view("silent"), std::vector<int>(p.silent.begin(), p.silent.end()));
    if (!p.frozen.empty())
      (*this)(std::string_view("frozen"), std::vector<int>(p.frozen.begin(), p.frozen.end()));
    if (p.layer) (*this)(std::string_view("positions"), p.layer->digest());
    // Stored digests lack it for mere noise. It follows from the streams and sizes.
    if (p.old_first && draws_parameters(p)) (*this)(std::string_view("old_first"), *p.old_first);
  }
  void add(const RemovedPairs::Block& block) { (*this)(block.sources, block.targets); }
  void add(const Projection& p) {
    (*this)(p.rule, p.sources, p.targets, p.type, p.count, p.probability, p.allow_autapses, p.allow_multapses,
            p.weight, p.delay_ms, p.file.rows, p.file.digest);
    if (has_doubles(p)) add(true);
    if (p.gain != 1) (*this)(std::string_view("gain"), p.gain, p.weight_before_gain);
    if (p.rescaling) (*this)(std::string_view("rescale"), p.rescaling->step, p.rescaling->by);
    add(p.draws);
    if (p.by_source) add(std::string_view("by-source"));
    add_receptor(p.receptor);
    if (p.gaps) (*this)(std::string_view("gaps"), p.gaps->sources, p.gaps->targets);
    if (p.removed)
      (*this)(std::string_view("without"), p.removed->are_all, p.removed->blocks, p.removed->listed);
    if (p.varying_probability) (*this)(std::string_view("p"), p.varying_probability->whole().digest);
    if (p.space && p.space->digest != 0) (*this)(std::string_view("space"), p.space->digest);
  }
  void add(const Stimulus& s) {
    constexpr StimulusParameter rate = PoissonGenerator::rate;
    constexpr StimulusParameter spike_times = SpikeGenerator::spike_times;
    const std::span<const double> steps = s.settings.list(spike_times);
    (*this)(s.model->number, s.targets.range, s.settings[rate], std::vector<Step>(steps.begin(), steps.end()),
            s.settings.start, s.settings.stop, s.weight, s.delay_ms);
    for (const auto& [name, values] : s.settings.values) {
      if (name != rate.name && name != spike_times.name) (*this)(name, values);
    }
    if (s.settings.repeat.times > 1)
      (*this)(std::string_view("repeat"), s.settings.repeat.every, s.settings.repeat.times);
    if (!s.targets.listed.empty()) (*this)(std::string_view("neurons"), s.targets.listed);
    if (!s.listed_weights.empty()) (*this)(std::string_view("weight"), s.listed_weights);
    if (!s.listed_delays_ms.empty()) (*this)(std::string_view("delay"), s.listed_delays_ms);
    add(s.draws);
    if (!s.earlier_twins.empty()) (*this)(std::string_view("twins"));
    for (const EarlierNoise& e : s.earlier)
      (*this)(std::string_view("earlier"), e.mean, e.std, e.tau_ms, e.period, e.periods, e.pause,
              std::optional(e.draws));
    add_receptor(s.receptor);
  }
  void add_receptor(Receptor receptor) {
    if (receptor != 0) (*this)(std::string_view("receptor_type"), receptor);
  }
  void add(const Recorder& r) {
    (*this)(r.id, r.neurons.size());
    for (std::size_t nth = 0; nth < r.neurons.size(); ++nth) add(r.neurons[nth]);
    (*this)(r.interval, r.start, r.stop);
    if (const auto* events = std::get_if<WeightRecorder>(&r.model))
      (*this)(events->senders.range, events->senders.listed);
  }

  Digest digest_ = 0;
};

}  // namespace

Digest model_digest(const Model& model) {
  Digester add;
  add(model.seed, model.step_ms, model.synapse_types, model.populations, model.projections, model.stimuli);
  for (const auto& section : model.synapse_values) add(std::string_view("synapse_values"), section->digest);
  if (!model.recorders.empty()) add(model.recorders);
  if (!model.first_twins.empty()) add(first_twin_key, model.first_twins);
  if (model.longest_tau_plus > 0) add(std::string_view("longest_tau_plus"), model.longest_tau_plus);
  return add.result();
}

Digest value_digest(const NeuronValue& value) {
  Digester add;
  add(value);
  return add.result();
}

Digest projection_digest(const Projection& projection) {
  Digester add;
  add(projection);
  return add.result();
}

}  // namespace spikemux::sim
