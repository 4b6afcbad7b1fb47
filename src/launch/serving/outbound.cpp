#include "launch/serving/outbound.hpp"

#include <numeric>

#include "simulator/changes/weight_edit.hpp"
#include "simulator/neurons/parrot_neuron.hpp"

namespace spikemux::launch {
namespace {

std::array<double, 4> as_doubles(const sim::SourceTrace& trace) {
  return {static_cast<double>(trace.last_step), trace.first, trace.second, trace.third};
}

struct SynapseTrace {
  auto key() const { return std::tuple(source, target, port); }

  SourceId source = 0;
  SourceId target = 0;
  std::uint32_t port = 0;
  Step delay = 0;
  std::array<double, 4> trace = {};
};

}  // namespace

Bytes broadcast(Communicator& communicator, Bytes own) {
  return communicator.all_reduce(Channel::main, std::move(own),
                                 [](Bytes& total, ByteView part) { ByteWriter(total).raw(part); });
}

sim::LogPlace place_of(Communicator& communicator, Rank source, const sim::LogPlace& own) {
  sim::LogPlace place = communicator.rank() == source ? own : sim::LogPlace();
  const auto words = all_reduce(communicator, Channel::main,
                                {place.model, place.entries, place.bytes, place.chain, place.goal.last,
                                 place.goal.passed, place.last_step},
                                Reduction::max);
  const auto step = [&](std::size_t nth) { return static_cast<Step>(words[nth]); };
  return {words[0], words[1], words[2], words[3], {step(4), step(5)}, step(6)};
}

Order share(Communicator& communicator, Order own) {
  if (communicator.size() == 1) return own;
  Bytes bytes;
  if (communicator.rank() == 0) {
    ByteWriter out(bytes);
    out.put(own.verb);
    out.put(own.events_after);
    out.array(own.body);
  }
  bytes = broadcast(communicator, std::move(bytes));
  ByteReader in(bytes);
  return {in.get<Verb>(), in.get<Step>(), 0, in.array<std::byte>()};
}

template <Plain T>
std::vector<T> Outbound::gather(std::vector<T> own) {
  if (communicator_.size() == 1) return own;
  std::vector<Parcel> parcels(1);
  ByteWriter(parcels[0].bytes).array(std::exchange(own, {}));
  for (const Parcel& parcel : communicator_.all_to_all(Channel::main, std::move(parcels))) {
    const std::vector<T> part = ByteReader(parcel.bytes).array<T>();
    own.insert(own.end(), part.begin(), part.end());
  }
  return own;
}

template <class Read>
Bytes Outbound::gather_by_neuron(const sim::NeuronSet& neurons, const Placement& placement, Read read) {
  using Value = std::invoke_result_t<Read, SourceId>;
  struct Reading {
    std::uint64_t position;
    Value value;
  };
  std::vector<Reading> own;
  for (std::size_t nth = 0; nth < neurons.size(); ++nth) {
    if (placement.rank_of(neurons[nth]) == communicator_.rank()) own.push_back({nth, read(neurons[nth])});
  }
  Bytes body(neurons.size() * sizeof(Value));
  for (const Reading& each : gather(std::move(own)))
    std::memcpy(&body[each.position * sizeof(Value)], &each.value, sizeof(Value));
  return body;
}

void Outbound::add(std::span<const Spike> recorded, std::span<const Sample> samples) {
  spikes_.insert(spikes_.end(), recorded.begin(), recorded.end());
  samples_.insert(samples_.end(), samples.begin(), samples.end());
}

void Outbound::add_fired(std::span<const Spike> fired, const Placement& placement, const sim::Model& model) {
  fired_ += fired.size();
  for (const sim::Population& each : model.populations) {  // What a transmitter receives is no spike in NEST.
    if (!each.model->counts_spikes || each.model->name != sim::VolumeTransmitter::name) continue;
    fired_ -= std::ranges::count_if(fired, [&](Spike spike) { return each.neurons.contains(spike.source); });
  }
  summaries_.add(fired, placement, model.step_ms);
}

void Outbound::clear() {
  spikes_.clear();
  samples_.clear();
  summaries_.take();
  fired_ = 0;
}

Bytes Outbound::gather_events(const sim::Model& model, Step step) {
  // A loop may leave thousands of closed weight_recorders, which stand between the meters and the open ones.
  std::map<std::uint32_t, std::uint32_t> positions;
  std::size_t front = 0, back = model.recorders.size();
  for (Sample& sample : samples_) {
    auto found = positions.find(sample.recorder);
    for (; found == positions.end(); found = positions.find(sample.recorder)) {
      for (const std::size_t at : {front++, --back}) positions.emplace(model.recorders.at(at).id, at);
    }
    sample.recorder = found->second;
  }
  Bytes own;
  ByteWriter own_out(own);
  own_out.put(fired_);
  own_out.array(spikes_);
  own_out.array(samples_);
  own_out.array(summaries_.take());
  clear();

  const Bytes all = gather(std::move(own));
  std::vector<SpikeSummary> summaries;
  for (ByteReader in(all); !in.empty();) {
    fired_ += in.get<std::uint64_t>();
    const auto spikes = in.array<Spike>();
    add(spikes, in.array<Sample>());
    std::ranges::copy(in.array<SpikeSummary>(), std::back_inserter(summaries));
  }
  Bytes body;
  ByteWriter out(body);
  out.put(std::array<std::uint64_t, 4>{step, fired_, spikes_.size(), summaries.size()});
  out.raw(std::as_bytes(std::span(spikes_)));
  out.raw(std::as_bytes(std::span(samples_)));
  out.raw(std::as_bytes(std::span(summaries)));
  clear();
  return body;
}

Bytes Outbound::gather_state(const sim::Model& model, const Placement& placement, sim::Engine& engine,
                             ByteView question) {
  ByteReader in(question);
  const sim::NeuronSet neurons = sim::read_neurons(model, in);
  const auto term = in.get<std::uint32_t>();
  const std::string_view name(reinterpret_cast<const char*>(in.rest().data()), in.rest().size());
  const sim::Population& population = population_of(model, neurons.range.first);
  const auto what = std::ranges::find(population.model->recordables, name, &sim::Recordable::name);
  if (what == population.model->recordables.end() ||
      overlap(population.neurons, neurons.range) < neurons.range.size)
    throw InputError("only a variable of one population can be read at a time");
  sim::Recordable wanted = *what;
  wanted.variable += term;  // The terms of a sum, such as ASCurrents_sum, follow it.
  if (term > 0 && wanted.variable >= population.shape().variables())
    throw InputError("that variable has no such term");
  return gather_by_neuron(neurons, placement, [&](SourceId neuron) { return engine.read(neuron, wanted); });
}

Bytes Outbound::gather_traces(const sim::Model& model, const Placement& placement, sim::Engine& engine,
                              ByteView question) {
  ByteReader in(question);
  const sim::NeuronSet sources = sim::read_neurons(model, in);
  const auto type = static_cast<SynapseType>(in.get<std::uint32_t>());
  return gather_by_neuron(sources, placement,
                          [&](SourceId source) { return as_doubles(engine.trace_of(source, type)); });
}

template <Plain T, class Visit>
Bytes Outbound::gather_by_synapse(Visit visit) {
  struct alignas(64) Found {
    std::vector<T> synapses;
  };
  std::vector<Found> found(workers_);
  visit([&](Worker worker, const T& synapse) { found[worker].synapses.push_back(synapse); });
  std::vector<T> all;
  for (Found& each : found) std::ranges::copy(std::exchange(each.synapses, {}), std::back_inserter(all));
  all = gather(std::move(all));
  std::ranges::stable_sort(all, {}, &T::key);
  const ByteView bytes = std::as_bytes(std::span(all));
  return {bytes.begin(), bytes.end()};
}

Bytes Outbound::gather_weights(const sim::Model& model, sim::Engine& engine, ByteView question) {
  ByteReader in(question);
  return gather_by_synapse<sim::LearnedWeight>([&](auto take) {
    engine.visit_learned(sim::read_choice(model, in),
                         [&](Worker worker, const sim::LearningSynapse& each, double& weight) {
                           take(worker, {each.source, each.target, each.port, each.delay, weight});
                         });
  });
}

Bytes Outbound::gather_own_traces(const sim::Model& model, sim::Engine& engine, ByteView question) {
  ByteReader in(question);
  return gather_by_synapse<SynapseTrace>([&](auto take) {
    engine.visit_traces(sim::read_choice(model, in, sim::has_trace),
                        [&](Worker worker, const sim::LearningSynapse& each, const sim::SourceTrace& trace) {
                          take(worker, {each.source, each.target, each.port, each.delay, as_doubles(trace)});
                        });
  });
}

}  // namespace spikemux::launch
