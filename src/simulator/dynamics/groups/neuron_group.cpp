#include "simulator/dynamics/groups/neuron_group.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "simulator/dynamics/drive/drive.hpp"
#include "simulator/dynamics/groups/probes.hpp"
#include "simulator/dynamics/groups/saved_neuron.hpp"
#include "simulator/dynamics/groups/subgroup.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"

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
  const NeuronShape shape = population_of(model, neurons[first]).shape();
  const std::size_t room = max_subgroup_size - first % max_subgroup_size;
  std::vector<NeuronSetup> setups;
  while (setups.size() < room && first + setups.size() < neurons.size()) {
    const std::span<const SourceId> rest = neurons.subspan(first + setups.size());
    const Population& population = population_of(model, rest.front());
    const std::size_t size = run_size(population, rest);
    if (!setups.empty() && (size >= small_population || population.shape() != shape)) break;
    auto added = set_up_neurons(model, population, rest.first(std::min(size, room - setups.size())));
    std::ranges::move(added, std::back_inserter(setups));
    if (size >= small_population) break;
  }
  return setups;
}

/// Whether any of these ascending neurons must be set up again.
bool concerns(const Model& model, const Renewal& renewal, std::span<const SourceId> neurons) {
  const auto is_here = [&](const auto& entry) {
    const NeuronRange range = model.populations[entry.first].neurons;
    const auto first = std::ranges::lower_bound(neurons, range.first);
    return first != neurons.end() && range.contains(*first);
  };
  return renewal.recorders || std::ranges::any_of(renewal.populations, is_here) ||
         std::any_of(renewal.neurons.lower_bound(neurons.front()),
                     renewal.neurons.upper_bound(neurons.back()),
                     [&](const auto& entry) { return std::ranges::binary_search(neurons, entry.first); });
}

/// Their places.
std::vector<std::uint32_t> frozen_among(const Model& model, std::span<const SourceId> neurons) {
  std::vector<std::uint32_t> places;
  for (std::uint32_t place = 0; place < neurons.size();) {
    const Population& population = population_of(model, neurons[place]);
    const auto end = static_cast<std::uint32_t>(place + run_size(population, neurons.subspan(place)));
    for (; !population.frozen.empty() && place < end; ++place) {
      if (is_frozen(population, neurons[place])) places.push_back(place);
    }
    place = end;
  }
  return places;
}

/// A kernel takes whole vectors through the steps, so what it does to frozen neurons is undone.
void advance(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output) {
  const SubgroupKernel kernel = kernel_for(subgroup, input.ports[0].drive);
  if (output.frozen.empty()) return kernel(subgroup, input, output);
  std::vector<double> kept;
  kept.reserve(output.frozen.size() * subgroup.variables);
  for (const std::uint32_t place : output.frozen) {
    for (std::size_t each = 0; each < subgroup.variables; ++each) kept.push_back(subgroup.at(place, each));
    // A held potential costs no solver's time, whatever the input.
    if (subgroup.variables > 0) subgroup.at(place, variable::refractory_until) = max_step;
  }
  const auto earlier_spikes = std::ssize(output.fired);
  kernel(subgroup, input, output);
  for (auto value = kept.begin(); const std::uint32_t place : output.frozen) {
    for (std::size_t each = 0; each < subgroup.variables; ++each) subgroup.at(place, each) = *value++;
  }
  const auto is_of_frozen = [&](Spike spike) {
    return std::ranges::binary_search(output.frozen, spike.source, {},
                                      [&](std::uint32_t place) { return output.neurons[place]; });
  };
  output.fired.erase(std::remove_if(output.fired.begin() + earlier_spikes, output.fired.end(), is_of_frozen),
                     output.fired.end());
}

bool varies(const NeuronValue& value) {
  const auto* distribution = std::get_if<Distribution>(&value);
  return distribution == nullptr || distribution->kind != Distribution::Kind::constant;
}

/// The share of the subgroups in which the value differs, if each has its neurons among `span` consecutive
/// ones.
double varying_share(const NeuronValue& value, double span) {
  const auto* list = std::get_if<std::vector<double>>(&value);
  if (list == nullptr || span >= static_cast<double>(list->size())) return varies(value) ? 1 : 0;
  const auto length = static_cast<std::size_t>(span);
  std::size_t varying = 0;
  for (std::size_t first = 0; first < list->size(); first += length) {
    const auto values = std::span(*list).subspan(first, std::min(length, list->size() - first));
    if (std::ranges::adjacent_find(values, std::not_equal_to()) != values.end()) varying += values.size();
  }
  return static_cast<double>(varying) / static_cast<double>(list->size());
}

/// Of a model that a user has defined, in which one parameter may enter any number of them.
double varying_coefficients(const Model& model, const Population& population) {
  constexpr std::uint64_t samples = 8;
  std::vector<SourceId> neurons(samples);
  for (std::uint64_t i = 0; i < samples; ++i)
    neurons[i] = population.neurons.first + static_cast<SourceId>(mix(i) % population.neurons.size);
  std::ranges::sort(neurons);
  const std::vector<NeuronSetup> setups = set_up_neurons(model, population, neurons);
  double count = 0;
  for (std::size_t i = 0; i < population.model->coefficients; ++i) {
    const auto differs = [&](const NeuronSetup& each) {
      return each.coefficients[i] != setups[0].coefficients[i];
    };
    count += std::ranges::any_of(setups, differs) ? 1 : 0;
  }
  return count;
}

}  // namespace

class NeuronGroup::Impl {
 public:
  Impl(const Model& model, std::span<const SourceId> neurons, SampleStore* samples, bool stays_cached)
      : model_(model),
        samples_(samples),
        stays_cached_(stays_cached),
        neurons_(neurons.begin(), neurons.end()) {
    reset();
  }

  void reset() {
    parts_.clear();
    std::vector<double> numbers;
    Port ports = 1;
    for (std::size_t first = 0; first < neurons_.size(); first += parts_.back().subgroup.size) {
      const NeuronShape shape = population_of(model_, neurons_[first]).shape();
      const std::vector<NeuronSetup> setups = set_up_subgroup(model_, neurons_, first);
      const std::span<const SourceId> neurons(&neurons_[first], setups.size());
      parts_.push_back({first, 0, Subgroup(shape, setups, numbers),
                        samples_ != nullptr ? Probes(*samples_, neurons) : Probes(),
                        frozen_among(model_, neurons)});
      ports = std::max(ports, shape.ports);
    }
    take_numbers(numbers);
    parts_.shrink_to_fit();
    make_drives();
    inherited_.assign(ports, InheritedInput(neurons_.size()));
    port_inputs_.resize(ports);
  }

  void renew(const Renewal& renewal) {
    const auto is_renewed = [&](const Part& part) { return concerns(model_, renewal, neurons_of(part)); };
    if (std::ranges::any_of(parts_, is_renewed)) {
      std::vector<double> numbers;
      numbers.reserve(numbers_.size());
      for (Part& part : parts_) {
        Subgroup& subgroup = part.subgroup;
        if (is_renewed(part)) {
          subgroup = Subgroup(subgroup.shape, set_up_again(part, renewal), numbers);
          part.frozen = frozen_among(model_, neurons_of(part));
        } else {
          numbers.insert(numbers.end(), subgroup.numbers, subgroup.numbers + subgroup.number_count());
        }
        if (renewal.recorders && samples_ != nullptr) part.probes = Probes(*samples_, neurons_of(part));
      }
      take_numbers(numbers);
    }
    if (renewal.stimuli) make_drives();
  }

  double read(std::uint32_t index, const Recordable& what) const {
    const Part& part = parts_[part_of(index)];
    return part.subgroup.read(index - part.first, what);
  }

  Port ports() const { return static_cast<Port>(inherited_.size()); }
  bool has_inherited_input() const { return !std::ranges::all_of(inherited_, &InheritedInput::empty); }

  Spike update(Interval interval, std::span<const InputRows> sums, std::vector<Spike>& fired) {
    if (!has_inherited_input()) return update_parts(interval, sums, fired);
    const auto model_of = [&](std::uint32_t index) -> const NeuronModel& {
      return *parts_[part_of(index)].subgroup.shape.model;
    };
    std::vector<InputRows> totals(ports());  // All ports' rows must have one layout.
    for (Port port = 0; port < ports(); ++port)
      totals[port] = inherited_[port].add_to(sums[port], interval, model_of);
    const Spike overflow = update_parts(interval, totals, fired);
    if (!has_inherited_input()) inherited_.assign(ports(), InheritedInput(neurons_.size()));
    return overflow;
  }

  bool draw_ahead(Interval interval) {
    for (; drawn_ahead_ < drives_.size(); ++drawn_ahead_) {
      if (drives_[drawn_ahead_].draw_ahead(interval.first)) return true;
    }
    return false;
  }

  SavedNeuron state_of(std::uint32_t index) const {
    const Part& part = parts_[part_of(index)];
    const NeuronShape shape = part.subgroup.shape;
    SavedNeuron saved{std::vector<double>(shape.variables())};
    for (std::size_t i = 0; i < shape.variables(); ++i)
      saved.variables[i] = part.subgroup.at(index - part.first, i);
    if (shape.variables() > 0)
      saved.resting = part.subgroup.coefficient_of(index - part.first, coefficient::resting);
    for (Port port = 0; has_inherited_input() && port < shape.ports; ++port)
      saved.inherited.push_back(inherited_[port].of(index));
    return saved;
  }

  NeuronShape shape_of(std::uint32_t index) const { return parts_[part_of(index)].subgroup.shape; }

  void set_state(std::uint32_t index, SavedNeuron saved) {
    Part& part = parts_[part_of(index)];
    const NeuronShape shape = part.subgroup.shape;
    if (saved.resting)
      saved.set_resting(part.subgroup.coefficient_of(index - part.first, coefficient::resting));
    for (std::size_t i = 0; i < shape.variables(); ++i)
      part.subgroup.at(index - part.first, i) = saved.variables[i];
    saved.inherited.resize(shape.ports);
    for (Port port = 0; port < shape.ports; ++port)
      inherited_[port].set(index, std::move(saved.inherited[port]));
  }

  std::size_t bytes() const {
    std::size_t bytes = neurons_.size() * sizeof(SourceId) + numbers_.bytes() + parts_.size() * sizeof(Part);
    for (const auto& entry : poisson_tables_) bytes += sizeof entry + entry.second.bytes();
    for (const Drive& drive : drives_) bytes += sizeof drive + drive.bytes();
    return bytes;
  }

 private:
  struct Part {
    std::size_t first;
    std::size_t first_drive;
    Subgroup subgroup;
    Probes probes;
    std::vector<std::uint32_t> frozen;
  };

  std::span<const SourceId> neurons_of(const Part& part) const {
    return {&neurons_[part.first], part.subgroup.size};
  }

  void take_numbers(std::span<const double> numbers) {
    if (numbers_.size() != numbers.size()) numbers_ = LargeArray<double>(numbers.size(), RaggedEnd::thrifty);
    std::ranges::copy(numbers, numbers_.begin());
    double* next = numbers_.data();
    for (Part& part : parts_)
      part.subgroup.numbers = std::exchange(next, next + part.subgroup.number_count());
  }

  /// The neurons keep their state, but for the variables that were set.
  std::vector<NeuronSetup> set_up_again(const Part& part, const Renewal& renewal) const {
    const Subgroup& old = part.subgroup;
    std::vector<NeuronSetup> setups = set_up_subgroup(model_, neurons_, part.first);
    SavedNeuron kept{std::vector<double>(old.variables)};
    for (std::size_t i = 0; old.variables > 0 && i < old.size; ++i) {
      const SourceId neuron = neurons_[part.first + i];
      for (std::size_t each = 0; each < old.variables; ++each) kept.variables[each] = old.at(i, each);
      kept.resting = old.coefficient_of(i, coefficient::resting);
      kept.set_resting(setups[i].coefficients[coefficient::resting]);
      if (const auto restarts = renewal.populations.find(find_population(model_.populations, neuron));
          restarts != renewal.populations.end()) {
        for (const std::size_t each : restarts->second) kept.variables[each] = setups[i].state[each];
      }
      if (const auto own = renewal.neurons.find(neuron); own != renewal.neurons.end()) {
        for (const auto& [each, value] : own->second) kept.variables[each] = value;
      }
      std::swap(setups[i].state, kept.variables);
    }
    return setups;
  }

  /// For each part, the positions of the stimuli whose range it lies in.
  std::vector<std::vector<std::uint32_t>> stimuli_by_part() const {
    std::vector<std::vector<std::uint32_t>> lists(parts_.size());
    for (std::uint32_t index = 0; !parts_.empty() && index < model_.stimuli.size(); ++index) {
      const NeuronRange range = model_.stimuli[index].targets.range;
      const std::uint64_t end = std::uint64_t{range.first} + range.size;
      if (end <= neurons_.front() || range.first > neurons_.back()) continue;
      const auto first =
          static_cast<std::uint32_t>(std::ranges::lower_bound(neurons_, range.first) - neurons_.begin());
      for (std::size_t part = part_of(first); part < parts_.size() && neurons_[parts_[part].first] < end;
           ++part)
        lists[part].push_back(index);
    }
    return lists;
  }

  void make_drives() {
    drives_.clear();
    poisson_tables_.clear();
    drawn_ahead_ = 0;
    const auto stimuli = stimuli_by_part();
    for (Part& part : parts_) {
      part.first_drive = drives_.size();
      for (Port port = 0; port < part.subgroup.shape.ports; ++port)
        drives_.emplace_back(model_, poisson_tables_, neurons_of(part), stimuli[&part - parts_.data()], port);
    }
    drives_.shrink_to_fit();
  }

  std::size_t part_of(std::uint32_t index) const {
    return std::partition_point(parts_.begin(), parts_.end(),
                                [&](const Part& part) { return part.first <= index; }) -
           parts_.begin() - 1;
  }

  /// Also asks for the drive after it, which says where its own arrays are.
  void prefetch_drive(std::size_t drive, Interval interval) {
    if (drive < drives_.size()) drives_[drive].prefetch_for(interval);
    if (drive + 1 < drives_.size()) prefetch_range(&drives_[drive + 1], sizeof(Drive));
  }

  Spike update_parts(Interval interval, std::span<const InputRows> input, std::vector<Spike>& fired) {
    const InputRows& layout = input.front();
    rows_.resize(interval.steps());
    for (Step i = 0, row = (interval.first - 1) % layout.rows; i < rows_.size(); ++i) {
      rows_[i] = {static_cast<std::ptrdiff_t>(row * layout.stride), static_cast<double>(interval.first + i)};
      row = row + 1 == layout.rows ? 0 : row + 1;
    }
    for (std::size_t i = 0; i < std::min(numbers_.size(), Subgroup::prefetched_numbers); i += max_doubles)
      prefetch(&numbers_[i]);
    Spike overflow;
    for (Part& part : parts_) {
      if (!stays_cached_) prefetch_drive(part.first_drive + part.subgroup.shape.ports, interval);
      update(part, interval, input, {&neurons_[part.first], fired, overflow, part.frozen});
    }
    drawn_ahead_ = 0;
    return overflow;
  }

  void update(Part& part, Interval interval, std::span<const InputRows> input, const SubgroupOutput& output) {
    const std::span ports(port_inputs_.data(), part.subgroup.shape.ports);
    alignas(64) Drive::Scratch scratch;  // On the stack, it stays in the worker's cache.
    for (std::span<const StepRow> rest = rows_; !rest.empty();) {
      const Step first = interval.last + 1 - rest.size();
      const Step before_decay_stop = first + (decay_stop_steps - 1 - first % decay_stop_steps);
      Interval steps = {first, part.probes.next_stop({first, std::min(interval.last, before_decay_stop)})};
      for (Port port = 0; port < ports.size(); ++port) {
        ports[port] = {input[port].from(part.first),
                       drives_[part.first_drive + port].rows(
                           steps, ports.size() == 1 && !stays_cached_ ? &scratch : nullptr)};
        steps.last = first + ports[port].drive.steps - 1;
      }
      advance(part.subgroup, {rest.first(steps.steps()), ports}, output);
      if (!part.probes.empty()) part.probes.sample(part.subgroup, drives_[part.first_drive], steps.last);
      rest = rest.subspan(steps.steps());
    }
  }

  const Model& model_;
  SampleStore* samples_;
  bool stays_cached_;
  std::vector<SourceId> neurons_;
  PoissonTables poisson_tables_;
  std::vector<InheritedInput> inherited_;  ///< By port.
  std::vector<Part> parts_;
  LargeArray<double> numbers_;          ///< Of all subgroups.
  std::vector<Drive> drives_;           ///< By part, and then by port.
  std::vector<PortInput> port_inputs_;  ///< Of the part that is being updated.
  std::vector<StepRow> rows_;           ///< Of the interval's steps.
  std::size_t drawn_ahead_ = 0;         ///< Drives, since the last update.
};

NeuronGroup::NeuronGroup(const Model& model, std::span<const SourceId> neurons, SampleStore* samples,
                         bool stays_cached)
    : impl_(std::make_unique<Impl>(model, neurons, samples, stays_cached)) {}
NeuronGroup::~NeuronGroup() = default;

Port NeuronGroup::ports() const { return impl_->ports(); }

Spike NeuronGroup::update(Interval interval, std::span<const InputRows> input, std::vector<Spike>& fired) {
  return impl_->update(interval, input, fired);
}

bool NeuronGroup::has_inherited_input() const { return impl_->has_inherited_input(); }
bool NeuronGroup::draw_ahead(Interval interval) { return impl_->draw_ahead(interval); }
void NeuronGroup::save(std::uint32_t index, ByteWriter& out) const {
  impl_->state_of(index).write(impl_->shape_of(index), out);
}
void NeuronGroup::load(std::uint32_t index, ByteReader& in) {
  impl_->set_state(index, SavedNeuron::read(impl_->shape_of(index), in));
}
void NeuronGroup::renew(const Renewal& renewal) { impl_->renew(renewal); }
double NeuronGroup::read(std::uint32_t index, const Recordable& what) const {
  return impl_->read(index, what);
}
void NeuronGroup::reset() { impl_->reset(); }
std::size_t NeuronGroup::bytes() const { return impl_->bytes(); }

double NeuronGroup::saved_bytes(const Model& model) {
  double bytes = 0;
  for (const Population& population : model.populations)
    bytes += population.neurons.size * (1.0 + sizeof(Step) + population.shape().variables() * sizeof(double));
  return bytes / static_cast<double>(model.neurons());
}

double NeuronGroup::predict_bytes(const Model& model, double share, unsigned groups) {
  constexpr double per_port = sizeof(Drive) + 512;
  const auto subgroups = [&](NeuronRange range) {
    return share * range.size / max_subgroup_size + std::min(1.0, share * range.size);
  };
  double bytes = 0;
  for (const Population& population : model.populations) {
    double doubles = 1 + population.shape().variables();  // the id is kept twice
    double coefficients = 0;
    double most_varying = 0;
    for (const NeuronParameter& parameter : population.model->parameters) {
      if (parameter.is_initial || is_of_trace(parameter)) continue;
      const double varying =
          varying_share(population.parameters.at(parameter.key), max_subgroup_size * groups / share);
      most_varying = std::max(most_varying, varying);
      // The positive ones are capacitances and time constants, which enter several coefficients.
      coefficients += varying * (parameter.form == NeuronParameter::Form::positive ? 4 : 1);
    }
    if (population.model->equations != nullptr && most_varying > 0)
      coefficients = std::max(coefficients, most_varying * varying_coefficients(model, population));
    doubles += std::min(coefficients, most_varying * static_cast<double>(population.model->coefficients));
    for (const auto& [key, values] : population.port_parameters)
      doubles += std::ranges::count_if(values, varies) * population.model->each_port.coefficients;
    const double per_subgroup =
        sizeof(Subgroup) + population.shape().coefficients() * sizeof(double) + population.ports * per_port;
    bytes += share * population.neurons.size * doubles * sizeof(double) +
             subgroups(population.neurons) * per_subgroup;
  }
  return bytes + Drive::predict_bytes(model, share);
}

}  // namespace spikemux::sim
