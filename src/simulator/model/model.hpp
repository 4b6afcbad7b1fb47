// A validated model, as plain data. Neurons are numbered from 0 here; users see their ids.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "simulator/model/edge_rows.hpp"
#include "simulator/model/neuron_range.hpp"
#include "simulator/model/recorder.hpp"
#include "simulator/model/set_weights.hpp"
#include "simulator/model/sum_keys.hpp"
#include "simulator/model/values/quirks.hpp"
#include "simulator/neurons/neuron_model.hpp"
#include "simulator/numerics/distribution_parameters.hpp"
#include "simulator/stimuli/stimulus_model.hpp"
#include "simulator/synapses/list.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/types.hpp"

namespace spikemux::sim {

inline constexpr Step max_delay_steps = 65535;

/// A distribution, or one number for each neuron of the population.
using NeuronValue = std::variant<Distribution, std::vector<double>>;
Digest value_digest(const NeuronValue& value);

/// Keys a section's random draws. By default it is the section's position among those of its kind.
using Stream = std::uint32_t;

struct Layer;

inline bool takes_populations_stream(const NeuronValue& value) {
  const auto* law = std::get_if<Distribution>(&value);
  return law != nullptr && law->kind != Distribution::Kind::constant && !law->draws;
}

struct Population {
  NeuronShape shape() const { return {model, ports}; }

  std::string name;
  NeuronRange neurons;
  std::uint32_t skipped_ids = 0;  ///< The ids below its first that no neuron has, such as NEST's devices'.
  const NeuronModel* model = nullptr;
  std::shared_ptr<const NeuronModel> defined_model;  ///< Owns `model`, if that is not built in.
  std::uint32_t recorded = 0;                        ///< The first so many neurons.
  /// For each neuron, whether its spikes are dropped as soon as they are fired. Empty if none's are.
  std::vector<bool> silent;
  /// Likewise. A frozen neuron makes no steps: it keeps its state, drops its input, and never fires.
  std::vector<bool> frozen;
  /// Every parameter that the neuron model has, by NeuronParameter::key, with the defaults filled in.
  std::map<std::uint32_t, NeuronValue> parameters;
  Port ports = 1;
  /// The same for the parameters of its ports, each with a value for every port.
  std::map<std::uint32_t, std::vector<NeuronValue>> port_parameters;
  /// In place of tau_minus where a neuron adds a spike to its trace, but not where a synapse reads that.
  std::optional<NeuronValue> tau_minus_at_spikes;
  std::shared_ptr<const Layer> layer;  ///< Its positions, if it has any.
  Stream stream = 0;
  std::optional<SourceId>
      old_first;       ///< Its first neuron's number before populations were moved, if it draws by that.
  std::string origin;  ///< FILE:LINE, for messages.

  /// What users call one of its neurons. Ids ascend with the neurons' numbers, and no result depends on them.
  std::uint32_t id_of(SourceId neuron) const { return neuron + 1 + skipped_ids; }
  std::uint32_t first_id() const { return id_of(neurons.first); }
  std::uint32_t last_id() const { return id_of(neurons.first + neurons.size - 1); }
};

enum class Rule {
  fixed_indegree,
  fixed_total_number,
  pairwise_bernoulli,
  one_to_one,
  all_to_all,
  from_file,
  fixed_outdegree,
  pairwise_poisson
};

struct Hub {
  SourceId target = 0;
  double part = 0;  ///< Of the rows, roughly.
};

/// What one pass over an edge file found. Its rows are not kept: see edge_file.hpp.
struct EdgeFile {
  std::filesystem::path path;
  std::optional<ByteRange> part;                       ///< If the file holds several tables.
  std::shared_ptr<const std::vector<EdgeRow>> listed;  ///< In the model's text, in place of a file.
  std::vector<std::string> ignored_columns;
  std::uint64_t rows = 0;
  Digest digest = 0;  ///< Of the rows' values in their order, however the file spells them.
  Step min_delay = 0;
  Step max_delay = 0;
  float largest_weight = 0;   ///< By magnitude ...
  float smallest_weight = 0;  ///< ... and the smallest but for zeros; 0 if there is none.
  std::vector<Hub> hubs;
  std::vector<SourceId> other_targets;  ///< Of a sample of the remaining rows.
  std::vector<Step> long_delays;        ///< At position k, the longest that 2^k rows reach.
};

/// The magnitudes of some weights of one sign that were given as numbers.
struct GivenWeights {
  double smallest = infinity;
  double largest = 0;
  double smallest_double = infinity;  ///< Of those that stay doubles: see given_weights.hpp.

  bool has_doubles() const { return smallest_double != infinity; }
  void include(const GivenWeights& other) {
    *this = {std::min(smallest, other.smallest), std::max(largest, other.largest),
             std::min(smallest_double, other.smallest_double)};
  }
};

/// A factor on weights. As a ratio it turns `from` into exactly `to`, which no single number need do.
struct Gain {
  Gain(double to = 1, double from = 1) : to(to), from(from) {}  // NOLINT(google-explicit-constructor)

  double times(double weight) const {
    const auto listed = std::ranges::lower_bound(exact, std::abs(weight), {}, &Pair::from);
    if (listed != exact.end() && listed->from == std::abs(weight)) return std::copysign(listed->to, weight);
    if (steps.empty()) return weight / from * to;
    for (const Pair& step : steps) weight = weight / step.from * step.to;
    return weight;
  }
  double factor() const { return to / from; }
  bool operator==(const Gain&) const = default;

  struct Pair {
    double from;
    double to;
    bool operator==(const Pair&) const = default;
  };

  double to;
  double from;
  // These settle the last digits, which the ratio would miss.
  std::vector<Pair> steps;  ///< Ratios that act one after another, in its place.
  std::vector<Pair> exact;  ///< Ascending magnitudes, and what they become.

  std::vector<SetWeights> set;  ///< The factor does not act on these. A later one wins.
};

/// A branch that begins after `step` multiplies the learned weights by this, whatever becomes of the gain.
struct Rescaling {
  Step step = 0;
  Gain by;
};

struct ProjectionEnds;
struct ProjectionSpace;
struct RemovedPairs;

struct Projection {
  Rule rule = Rule::all_to_all;
  NeuronRange sources;  ///< For from_file and with gaps, the smallest ranges that cover them.
  NeuronRange targets;
  std::shared_ptr<const ProjectionEnds> gaps;    ///< Null if a rule's neurons fill both: see members.hpp.
  std::shared_ptr<const ProjectionSpace> space;  ///< Null without positions or a search.
  std::shared_ptr<const RemovedPairs> removed;   ///< Null if it has all that its rule gives.
  bool is_dormant = false;  ///< Then it has no connections yet: see changes/rewiring.hpp.
  SynapseType type = 0;
  Receptor receptor = 0;
  Stream stream = 0;
  std::optional<Draws> draws;  ///< In place of the stream.
  std::uint64_t count = 0;     ///< `indegree`, `outdegree` or `N`.
  double probability = 0;      ///< `p` or `pairwise_avg_num_conns`. If it varies, the largest.
  std::shared_ptr<const Expression> varying_probability;
  bool allow_autapses = true;
  bool allow_multapses = true;
  bool by_source = false;  ///< Drawn by source and tile of targets: see model/by_source.hpp.
  Distribution weight =
      Distribution::constant(1);  ///< Times the gain, as are the weights in `file` and `given`.
  Distribution weight_before_gain = Distribution::constant(1);
  Gain gain;
  std::optional<Rescaling> rescaling;
  double past_range = 0;  ///< Of its learned weights: see dynamics/input/learned_range.hpp.
  Distribution delay_ms = Distribution::constant(1);
  EdgeFile file;
  /// By the target population's position; excitatory, then inhibitory. Of drawn weights, only doubles.
  std::map<std::size_t, std::array<GivenWeights, 2>> given;
  std::set<std::size_t>
      given_onto;  ///< The same positions, and those of the populations that get only zeros.
  std::string origin;
};

/// Correlated noise that was sent before a stimulus's own, which goes on from its last currents.
struct EarlierNoise {
  double mean = 0;
  double std = 0;
  double tau_ms = 0;
  Step period = 1;
  Step periods = 1;  ///< How many it lasted.
  Step pause = 0;    ///< From the end of its last period to the next noise.
  Draws draws;
};

struct Stimulus {
  const StimulusModel* model = nullptr;
  NeuronSet targets;
  Receptor receptor = 0;
  StimulusSettings settings;
  StimulusSignal signal;  ///< What the model makes of the settings.
  Stream stream = 0;
  std::optional<Draws> draws;         ///< In place of the stream.
  std::vector<EarlierNoise> earlier;  ///< The oldest first.
  Distribution weight = Distribution::constant(1);
  Distribution delay_ms;
  /// One for each target, by ascending id. If not empty, they count and the distribution only spans them.
  std::vector<double> listed_weights;
  std::vector<double> listed_delays_ms;
  /// The Poisson twins that begin to send before it, in that order, if any has other delays. To each target
  /// it sends what it would with the delay of the first that has that target's counterpart.
  std::vector<std::shared_ptr<const Stimulus>> earlier_twins;
  std::string origin;
};

/// A key that cannot do what it asks for. A stored run may have one: see sections/vain_streams.hpp.
struct VainKey {
  std::string origin;
  std::string cause;
  bool is_of_stimulus = false;  ///< A branch can change no other section's stream.
};

struct OriginModel;
struct LastPatches;
struct SynapseValues;

struct Model {
  std::filesystem::path file;  ///< That it was read from.
  double parsed_bytes = 0;     ///< What reading that took. A process keeps this memory.
  std::uint64_t seed = 0;
  bool draws_by_name = false;  ///< See sections/named_draws.hpp.
  double step_ms = 0.1;
  Quirks quirks;
  std::vector<VainKey> vain_keys;
  Step last_step = 0;
  Step interval_steps = 1;
  Step held_steps = 0;          ///< For so many, a run may hold spikes back: see Engine::hold().
  double longest_tau_plus = 0;  ///< Of any branch to come: see kept_horizon().
  std::vector<SynapseTypeSpec> synapse_types;  ///< Type 0 is the built-in static_synapse.
  std::vector<std::shared_ptr<const SynapseValues>> synapse_values;  ///< A later one wins.
  std::vector<Population> populations;
  std::vector<Projection> projections;
  Step dormant_until = max_step;  ///< The last step whose spikes do not pass the dormant projections, if any.
  std::uint64_t rewirings = 0;    ///< How often its connections have changed since it was read.
  std::vector<Stimulus> stimuli;
  /// These send nothing, but come before all Poisson twins, in this order. See branches/twin_trains.hpp.
  std::vector<Stimulus> first_twins;
  std::vector<Recorder> recorders;
  bool is_branch = false;                     ///< Then its state may come from steps with other parameters.
  std::shared_ptr<const OriginModel> origin;  ///< Those of a branch's first checkpoint: see lineage.hpp.
  SumKeys sum_keys;
  std::shared_ptr<LastPatches> last_patches;  ///< Null if no projection has a search.
  Digest digest = 0;  ///< Of all that a result depends on but the duration: not of spelling or paths.
  /// If set, a pass over edges calls it before it fails. Whoever keeps the files can tell damage from bad
  /// input.
  std::function<void()> on_unreadable_edges;
  EdgeRowReader read_edge_text;  ///< As in the ModelOverrides that it was loaded with.

  std::uint64_t neurons() const {
    return populations.empty()
               ? 0
               : std::uint64_t{populations.back().neurons.first} + populations.back().neurons.size;
  }
};

/// The most that a neuron has.
inline Port ports_of(const Model& model) {
  Port ports = 1;
  for (const Population& population : model.populations) ports = std::max(ports, population.ports);
  return ports;
}

/// The steps after a source's last spike for which its targets keep their own.
inline Step kept_horizon(const Model& model, const SynapseTypeSpec& type) {
  return stdp_horizon(std::max(tau_plus_of(widest(type.in_step(0))), model.longest_tau_plus), model.step_ms);
}

/// A replay of learned weights knows only one set of parameters for each type.
inline bool can_replay(const Model& model) {
  return std::ranges::all_of(model.synapse_types,
                             [](const SynapseTypeSpec& type) { return type.individual.empty(); });
}

/// The position of the last of some consecutive populations that begins at or before `neuron`.
inline std::size_t find_population(std::span<const Population> populations, SourceId neuron) {
  const auto after =
      std::partition_point(populations.begin(), populations.end(),
                           [&](const Population& each) { return each.neurons.first <= neuron; });
  return after - populations.begin() - 1;
}

/// `neuron` must be one of the model's.
inline const Population& population_of(const Model& model, SourceId neuron) {
  return model.populations[find_population(model.populations, neuron)];
}

inline std::uint32_t id_of(const Model& model, SourceId neuron) {
  return population_of(model, neuron).id_of(neuron);
}

/// Empty if no neuron has that id.
inline std::optional<SourceId> neuron_with_id(const Model& model, std::uint64_t id) {
  const auto found = std::ranges::lower_bound(model.populations, id, {}, &Population::last_id);
  if (found == model.populations.end() || id < found->first_id()) return {};
  return static_cast<SourceId>(id - 1 - found->skipped_ids);
}

inline bool has_silent_neurons(const Model& model) {
  return std::ranges::any_of(model.populations, [](const Population& each) { return !each.silent.empty(); });
}

inline bool is_frozen(const Population& population, SourceId neuron) {
  return !population.frozen.empty() && population.frozen[neuron - population.neurons.first];
}

inline bool is_silent(const Model& model, SourceId neuron) {
  const Population& population = population_of(model, neuron);
  return !population.silent.empty() && population.silent[neuron - population.neurons.first];
}

inline bool is_recorded(const Model& model, SourceId neuron) {
  const Population& population = population_of(model, neuron);
  return neuron - population.neurons.first < population.recorded;
}

}  // namespace spikemux::sim
