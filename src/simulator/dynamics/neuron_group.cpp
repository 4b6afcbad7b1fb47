#include "simulator/dynamics/neuron_group.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/dynamics/drive.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/probes.hpp"
#include "simulator/dynamics/saved_neuron.hpp"
#include "simulator/dynamics/subgroup.hpp"

namespace spikemux::sim {
namespace {

/// Populations with fewer neurons in a group share subgroups, since each costs about so many neurons' time.
constexpr std::size_t small_population = 32;

/// The number of neurons at the front that are in one population.
std::size_t run_size(const Population& population, std::span<const SourceId> neurons) {
  return std::partition_point(neurons.begin(), neurons.end(),
                              [&](SourceId n) { return population.neurons.contains(n); }) -
         neurons.begin();
}

/// The neurons of the subgroup that starts at `first`. It ends at a multiple of max_subgroup_size at the
/// latest, so that the next one's input is aligned.
std::vector<NeuronSetup> set_up_subgroup(const Model& model, std::span<const SourceId> neurons,
                                         std::size_t first) {
  const NeuronModel* neuron_model = population_of(model, neurons[first]).model;
  const std::size_t room = max_subgroup_size - first % max_subgroup_size;
  std::vector<NeuronSetup> setups;
  while (setups.size() < room && first + setups.size() < neurons.size()) {
    const std::span<const SourceId> rest = neurons.subspan(first + setups.size());
    const Population& population = population_of(model, rest.front());
    const std::size_t size = run_size(population, rest);
    if (!setups.empty() && (size >= small_population || population.model != neuron_model)) break;
    const auto added = set_up_neurons(model, population, rest.first(std::min(size, room - setups.size())));
    setups.insert(setups.end(), added.begin(), added.end());
    if (size >= small_population) break;
  }
  return setups;
}

bool varies(const NeuronValue& value) {
  const auto* distribution = std::get_if<Distribution>(&value);
  return distribution == nullptr || distribution->kind != Distribution::Kind::constant;
}

}  // namespace

class NeuronGroup::Impl {
 public:
  Impl(const Model& model, std::span<const SourceId> neurons, SampleStore* samples)
      : model_(model), samples_(samples), neurons_(neurons.begin(), neurons.end()) {
    reset();
  }

  void reset() {
    parts_.clear();
    inherited_ = InheritedInput(neurons_.size());
    for (std::size_t first = 0; first < neurons_.size(); first += parts_.back().subgroup.size) {
      const NeuronModel& model = *population_of(model_, neurons_[first]).model;
      const std::vector<NeuronSetup> setups = set_up_subgroup(model_, neurons_, first);
      const std::span<const SourceId> neurons(&neurons_[first], setups.size());
      parts_.push_back({first, Subgroup(model, setups), Drive(model_, poisson_tables_, neurons),
                        samples_ != nullptr ? Probes(*samples_, neurons) : Probes()});
    }
    parts_.shrink_to_fit();
  }

  bool has_inherited_input() const { return !inherited_.empty(); }

  Spike update(Interval interval, const InputRows& sums, std::vector<Spike>& fired) {
    const auto model_of = [&](std::uint32_t index) -> const NeuronModel& {
      return *parts_[part_of(index)].subgroup.model;
    };
    const InputRows input = inherited_.empty() ? sums : inherited_.add_to(sums, interval, model_of);
    rows_.resize(interval.steps());
    for (Step i = 0, row = (interval.first - 1) % input.rows; i < rows_.size(); ++i) {
      rows_[i] = {static_cast<std::ptrdiff_t>(row * input.stride), static_cast<double>(interval.first + i)};
      row = row + 1 == input.rows ? 0 : row + 1;
    }
    Spike overflow;
    for (Part& part : parts_) update(part, interval, input, {&neurons_[part.first], fired, overflow});
    inherited_.release_if_empty();
    drawn_ahead_ = 0;
    return overflow;
  }

  bool draw_ahead(Interval interval) {
    for (; drawn_ahead_ < parts_.size(); ++drawn_ahead_) {
      if (parts_[drawn_ahead_].drive.draw_ahead(interval.first)) return true;
    }
    return false;
  }

  void save(std::uint32_t index, ByteWriter& out) const {
    const Part& part = parts_[part_of(index)];
    const NeuronModel& model = *part.subgroup.model;
    SavedNeuron saved{.inherited = inherited_.of(index)};
    for (std::size_t i = 0; i < model.variables; ++i)
      saved.variables[i] = part.subgroup.at(index - part.first, i);
    if (model.variables > 0)
      saved.resting = part.subgroup.coefficient_of(index - part.first, coefficient::resting);
    saved.write(model, out);
  }

  void load(std::uint32_t index, ByteReader& in) {
    Part& part = parts_[part_of(index)];
    const NeuronModel& model = *part.subgroup.model;
    SavedNeuron saved = SavedNeuron::read(model, in);
    if (saved.resting)
      saved.set_resting(part.subgroup.coefficient_of(index - part.first, coefficient::resting));
    for (std::size_t i = 0; i < model.variables; ++i)
      part.subgroup.at(index - part.first, i) = saved.variables[i];
    inherited_.set(index, std::move(saved.inherited));
  }

  std::size_t bytes() const {
    std::size_t bytes = neurons_.size() * sizeof(SourceId);
    for (const auto& entry : poisson_tables_) bytes += sizeof entry + entry.second.bytes();
    for (const Part& part : parts_) bytes += sizeof part + part.subgroup.bytes() + part.drive.bytes();
    return bytes;
  }

 private:
  struct Part {
    std::size_t first;
    Subgroup subgroup;
    Drive drive;
    Probes probes;
  };

  std::size_t part_of(std::uint32_t index) const {
    return std::partition_point(parts_.begin(), parts_.end(),
                                [&](const Part& part) { return part.first <= index; }) -
           parts_.begin() - 1;
  }

  void update(Part& part, Interval interval, const InputRows& input, const SubgroupOutput& output) {
    part.subgroup.prefetch_start();
    for (std::span<const StepRow> rest = rows_; !rest.empty();) {
      const Step first = interval.last + 1 - rest.size();
      const Step before_decay_stop = first + (decay_stop_steps - 1 - first % decay_stop_steps);
      const Drive::Rows drive = part.drive.rows(
          {first, part.probes.next_stop({first, std::min(interval.last, before_decay_stop)})});
      kernel_for(part.subgroup, drive)(part.subgroup,
                                       {rest.first(drive.steps), input.from(part.first), drive}, output);
      if (!part.probes.empty()) part.probes.sample(part.subgroup, first + drive.steps - 1);
      rest = rest.subspan(drive.steps);
    }
  }

  const Model& model_;
  SampleStore* samples_;
  std::vector<SourceId> neurons_;
  PoissonTables poisson_tables_;
  InheritedInput inherited_{0};
  std::vector<Part> parts_;
  std::vector<StepRow> rows_;    ///< Of the interval's steps.
  std::size_t drawn_ahead_ = 0;  ///< Parts, since the last update.
};

NeuronGroup::NeuronGroup(const Model& model, std::span<const SourceId> neurons, SampleStore* samples)
    : impl_(std::make_unique<Impl>(model, neurons, samples)) {}
NeuronGroup::~NeuronGroup() = default;

Spike NeuronGroup::update(Interval interval, const InputRows& input, std::vector<Spike>& fired) {
  return impl_->update(interval, input, fired);
}

bool NeuronGroup::has_inherited_input() const { return impl_->has_inherited_input(); }
bool NeuronGroup::draw_ahead(Interval interval) { return impl_->draw_ahead(interval); }
void NeuronGroup::save(std::uint32_t index, ByteWriter& out) const { impl_->save(index, out); }
void NeuronGroup::load(std::uint32_t index, ByteReader& in) { impl_->load(index, in); }
void NeuronGroup::reset() { impl_->reset(); }
std::size_t NeuronGroup::bytes() const { return impl_->bytes(); }

double NeuronGroup::predict_bytes(const Model& model, double share) {
  constexpr double per_subgroup = sizeof(Subgroup) + sizeof(Drive) + 512;
  const auto subgroups = [&](NeuronRange range) {
    return share * range.size / max_subgroup_size + std::min(1.0, share * range.size);
  };
  double bytes = 0;
  for (const Population& population : model.populations) {
    double doubles = 1 + population.model->variables;  // the id is kept twice
    for (const NeuronParameter& parameter : population.model->parameters) {
      if (parameter.is_initial || parameter.key == CommonParameters::tau_minus.key) continue;
      // The positive ones are capacitances and time constants, which enter several coefficients.
      if (varies(population.parameters.at(parameter.key)))
        doubles += parameter.form == NeuronParameter::Form::positive ? 4 : 1;
    }
    bytes += share * population.neurons.size * doubles * sizeof(double) +
             subgroups(population.neurons) * per_subgroup;
  }
  return bytes + Drive::predict_bytes(model, share);
}

}  // namespace spikemux::sim
