#include "simulator/dynamics/neuron_group.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/dynamics/drive.hpp"
#include "simulator/dynamics/tile.hpp"

namespace spikemux::sim {
namespace {

/// Populations with fewer neurons in a group share tiles, since a tile costs about so many neurons' time.
constexpr std::size_t small_population = 32;
/// How many of a tile's steps ahead its input is fetched.
constexpr Step prefetch_steps = 2;

/// The number of neurons at the front that are in one population.
std::size_t run_size(const Population& population, std::span<const SourceId> neurons) {
  return std::partition_point(neurons.begin(), neurons.end(),
                              [&](SourceId n) { return population.neurons.contains(n); }) -
         neurons.begin();
}

/// The neurons of the tile that starts at `first`. It ends at a multiple of max_tile_size at the latest, so
/// that the next one's input is aligned.
std::vector<NeuronSetup> set_up_tile(const Model& model, std::span<const SourceId> neurons,
                                     std::size_t first) {
  const NeuronModel neuron_model = population_of(model, neurons[first]).model;
  const std::size_t room = max_tile_size - first % max_tile_size;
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
  Impl(const Model& model, std::span<const SourceId> neurons)
      : model_(model), neurons_(neurons.begin(), neurons.end()) {
    reset();
  }

  void reset() {
    parts_.clear();
    for (std::size_t first = 0; first < neurons_.size(); first += parts_.back().tile.size) {
      const NeuronModel model = population_of(model_, neurons_[first]).model;
      const std::vector<NeuronSetup> setups = set_up_tile(model_, neurons_, first);
      parts_.push_back({first, Tile(model, setups),
                        Drive(model_, poisson_tables_, {&neurons_[first], setups.size()},
                              model == NeuronModel::parrot_neuron)});
    }
    parts_.shrink_to_fit();
  }

  Spike update(Interval interval, const InputRows& input, std::vector<Spike>& fired) {
    row_offsets_.clear();
    for (Step step = interval.first, row = step % input.rows; step <= interval.last; ++step) {
      row_offsets_.push_back(static_cast<std::ptrdiff_t>(row * input.stride));
      row = row + 1 == input.rows ? 0 : row + 1;
    }
    // What follows a tile's last steps are the next tiles' first.
    for (Step i = 0; i < prefetch_steps; ++i) row_offsets_.push_back(row_offsets_[i] + max_tile_size);

    Spike overflow;
    for (Part& part : parts_) update(part, interval, input, fired, overflow);
    drawn_ahead_ = 0;
    return overflow;
  }

  bool draw_ahead(Interval interval) {
    while (drawn_ahead_ < parts_.size()) {
      if (parts_[drawn_ahead_++].drive.prepare(interval.first)) return true;
    }
    return false;
  }

  /// The model, the last refractory step as an integer, then the other variables.
  void save(std::uint32_t index, ByteWriter& out) const {
    const Part& part = parts_[part_of(index)];
    out.put(static_cast<std::uint8_t>(part.tile.model));
    for (std::size_t i = 0; i < variable::count(part.tile.model); ++i) {
      const double value = part.tile.at(index - part.first, i);
      i == variable::refractory_until ? out.put(static_cast<Step>(value)) : out.put(value);
    }
  }

  void load(std::uint32_t index, ByteReader& in) {
    Part& part = parts_[part_of(index)];
    if (in.get<std::uint8_t>() != static_cast<std::uint8_t>(part.tile.model)) {
      throw FormatError("a saved neuron is of another model");
    }
    for (std::size_t i = 0; i < variable::count(part.tile.model); ++i) {
      part.tile.at(index - part.first, i) =
          i == variable::refractory_until ? in.get<Step>() : in.get<double>();
    }
  }

  std::size_t bytes() const {
    std::size_t bytes = neurons_.size() * sizeof(SourceId);
    for (const auto& entry : poisson_tables_) bytes += sizeof entry + entry.second.bytes();
    for (const Part& part : parts_) bytes += sizeof part + part.tile.bytes() + part.drive.bytes();
    return bytes;
  }

 private:
  struct Part {
    std::size_t first;
    Tile tile;
    Drive drive;
  };

  std::size_t part_of(std::uint32_t index) const {
    return std::partition_point(parts_.begin(), parts_.end(),
                                [&](const Part& part) { return part.first <= index; }) -
           parts_.begin() - 1;
  }

  void update(Part& part, Interval interval, const InputRows& input, std::vector<Spike>& fired,
              Spike& overflow) {
    const TileKernel kernel = kernel_for(part.tile);
    const SourceId* neurons = &neurons_[part.first];
    const std::ptrdiff_t* offset = row_offsets_.data();
    TileOutput output;
    for (Step step = interval.first; step <= interval.last; ++step, ++offset) {
      part.drive.prepare(step);
      const Drive::Rows drive = part.drive.rows(step);
      output.overflow = TileOutput::none;
      output.fired = 0;
      kernel(part.tile, step,
             {input.excitatory + *offset + part.first, input.inhibitory + *offset + part.first,
              drive.excitatory, drive.inhibitory, offset[prefetch_steps] - *offset, input.limit},
             output);
      for (std::uint32_t i = 0; i < output.fired; ++i) {
        fired.insert(fired.end(), output.counts[i], {step, neurons[output.neurons[i]]});
      }
      if (output.overflow != TileOutput::none && (overflow.step == 0 || step < overflow.step)) {
        overflow = {step, neurons[output.overflow]};
      }
    }
  }

  const Model& model_;
  std::vector<SourceId> neurons_;
  PoissonTables poisson_tables_;
  std::vector<Part> parts_;
  std::vector<std::ptrdiff_t> row_offsets_;  ///< Of the interval's steps.
  std::size_t drawn_ahead_ = 0;              ///< Parts, since the last update.
};

NeuronGroup::NeuronGroup(const Model& model, std::span<const SourceId> neurons)
    : impl_(std::make_unique<Impl>(model, neurons)) {}
NeuronGroup::~NeuronGroup() = default;

Spike NeuronGroup::update(Interval interval, const InputRows& input, std::vector<Spike>& fired) {
  return impl_->update(interval, input, fired);
}

bool NeuronGroup::draw_ahead(Interval interval) { return impl_->draw_ahead(interval); }
void NeuronGroup::save(std::uint32_t index, ByteWriter& out) const { impl_->save(index, out); }
void NeuronGroup::load(std::uint32_t index, ByteReader& in) { impl_->load(index, in); }
void NeuronGroup::reset() { impl_->reset(); }
std::size_t NeuronGroup::bytes() const { return impl_->bytes(); }

double NeuronGroup::predict_bytes(const Model& model, double share) {
  constexpr double per_tile = sizeof(Tile) + sizeof(Drive) + 512;
  const auto tiles = [&](NeuronRange range) {
    return share * range.size / max_tile_size + std::min(1.0, share * range.size);
  };
  double bytes = 0;
  for (const Population& population : model.populations) {
    double doubles = 1 + variable::count(population.model);  // the id is kept twice
    for (const auto& [parameter, value] : population.parameters) {
      using enum NeuronParameter;
      if (!varies(value) || parameter == V_m || parameter == tau_minus) continue;
      const bool in_propagators =
          parameter == C_m || parameter == tau_m || parameter == tau_syn_ex || parameter == tau_syn_in;
      doubles += in_propagators ? 4 : 1;
    }
    bytes +=
        share * population.neurons.size * doubles * sizeof(double) + tiles(population.neurons) * per_tile;
  }
  std::map<std::pair<SourceId, bool>, double> sums;  // by targets and sign
  for (const Stimulus& stimulus : model.stimuli) {
    const double targets = share * stimulus.targets.size;
    sums[{stimulus.targets.first, stimulus.weight.mean * stimulus.weight.scale < 0}] = targets;
    bytes += tiles(stimulus.targets) * Drive::bytes_per_stimulus();
    const bool by_delay = varies(stimulus.delay_ms) && stimulus.kind == Stimulus::Kind::spike_generator;
    if (varies(stimulus.weight) || by_delay) bytes += targets * sizeof(double);
    if (varies(stimulus.delay_ms)) bytes += targets * sizeof(Step) * (by_delay ? 2 : 1);
  }
  for (const auto& entry : sums) bytes += entry.second * block_steps * sizeof(double);
  return bytes;
}

}  // namespace spikemux::sim
