#include "simulator/engine/state/weight_samplers.hpp"

#include <algorithm>
#include <atomic>

#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/engine/state/modulated_synapses.hpp"

namespace spikemux::sim {
namespace {

using Place = SampleFrames::Place;

std::span<const Place> part_for(Worker worker, Worker workers, std::span<const Place> places) {
  const std::size_t first = places.size() * worker / workers;
  return places.subspan(first, places.size() * (worker + 1) / workers - first);
}

/// The weights of one type's synapses onto some neurons: each neuron's by source, and then as they were
/// drawn.
struct SampledWeights {
  SampledWeights(Network& network, Workers& workers, SynapseType type, const NeuronSet& targets) {
    const Share& share = network.share();
    std::vector<std::uint32_t> place_at(share.neurons().size(), none);  // by position
    std::size_t room = 0;                                               // for all that learn
    for (Worker worker = 0; worker < share.workers(); ++worker) {
      for (std::uint32_t position = share.first_position(worker);
           const SourceId neuron : share.of_worker(worker)) {
        if (targets.contains(neuron) && network.learning_onto(position) > 0) {
          place_at[position] = places.size();
          places.push_back({neuron, 0, room});
          room += network.learning_onto(position);
        }
        ++position;
      }
    }
    if (places.empty()) return;
    weights = std::vector<WeightInRecord*>(room);
    if (network.modulations().find(type) != nullptr) ends.resize(room);
    LargeArray<SourceId> sources(room);
    const auto row_types = network.row_types().all_of(type);
    for (const SynapseType row_type : row_types) {
      const std::vector<Place> before = places;
      for (const SynapseType part : network.row_types().with_pooled_part(row_type))
        workers.run([&](Worker worker) { find(network, worker, part, place_at, sources); });
      workers.run([&](Worker worker) {
        for (const Place& place : part_for(worker, workers.size(), places))
          sort(place.first + before[&place - places.data()].count, place.first + place.count, sources);
      });
    }
    if (row_types.size() == 1) return;
    workers.run([&](Worker worker) {
      for (const Place& place : part_for(worker, workers.size(), places))
        merge_ports(network.wiring(), type, place);
    });
  }

  void find(Network& network, Worker worker, SynapseType row_type, std::span<const std::uint32_t> place_at,
            LargeArray<SourceId>& sources) {
    DeliveryBatch batch;
    network.for_own_rows(worker, row_type, [&](const Row& row) {
      const RowSpike whole = {row};
      network.unpack(worker, row_type, {&whole, 1}, batch);
      for (std::uint32_t i = 0; i < row.count; ++i) {
        if (place_at[batch.positions[i]] == none) continue;
        Place& place = places[place_at[batch.positions[i]]];
        const std::size_t at =
            place.first + std::atomic_ref(place.count).fetch_add(1, std::memory_order_relaxed);
        weights[at] = &network.stores()[row_type].learned(row.first)[i];
        sources[at] = row.source;
        if (!ends.empty())
          ends[at] = {weights[at], &network.trace_of(row_type, row), batch.positions[i], batch.delays[i]};
      }
    });
  }

  void sort(std::size_t first, std::size_t end, const LargeArray<SourceId>& sources) {
    std::vector<std::pair<SourceId, WeightInRecord*>> list;
    for (std::size_t at = first; at < end; ++at) list.emplace_back(sources[at], weights[at]);
    std::ranges::sort(list);
    for (std::size_t i = 0; i < list.size(); ++i) weights[first + i] = list[i].second;
  }

  /// The weights come port by port. Only the wiring knows in which order a source's were drawn.
  void merge_ports(const Wiring& wiring, SynapseType type, const Place& place) {
    std::vector<Connection> list = std::move(connections_onto(wiring, {&place.neuron, 1}).front());
    std::erase_if(list, [&](const Connection& each) { return each.type != type; });
    const std::vector<WeightInRecord*> by_port(&weights[place.first], &weights[place.first] + place.count);
    for (std::size_t next = 0; const std::size_t i : stored_order(list))
      weights[place.first + i] = by_port[next++];
  }

  /// They were found in another order than the weights now have.
  std::vector<SampledEnds> ends_by_place() {
    std::ranges::sort(ends, {}, &SampledEnds::weight);
    std::vector<SampledEnds> ordered(ends.size());
    for (std::size_t at = 0; at < ends.size(); ++at) {
      if (weights[at] != nullptr)
        ordered[at] = *std::ranges::lower_bound(ends, weights[at], {}, &SampledEnds::weight);
    }
    return ordered;
  }

  static constexpr std::uint32_t none = ~0U;
  std::vector<Place> places;
  std::vector<WeightInRecord*> weights;
  std::vector<SampledEnds> ends;
};

}  // namespace

std::optional<Step> first_weight_sample(const Model& model, Interval steps) {
  std::optional<Step> first;
  for (const Recorder& recorder : model.recorders) {
    const auto* sampler = std::get_if<WeightSampler>(&recorder.model);
    if (sampler == nullptr || !learns(model.synapse_types[sampler->type])) continue;
    const std::uint64_t next = recorder.next_sample(steps.first);
    if (next <= first.value_or(steps.last)) first = next;
  }
  return first;
}

WeightSamplers::WeightSamplers(Network& network, Workers& workers, SampleStore& store)
    : network_(network), workers_(workers) {
  for (const Recorder& recorder : network.model().recorders) {
    const auto add = [&](const WeightSampler& sampler) {
      if (!learns(network.model().synapse_types[sampler.type])) return;
      SampledWeights found(network, workers, sampler.type, recorder.neurons);
      SampleFrames* frames = found.places.empty() ? nullptr : &store.add(recorder, std::move(found.places));
      std::vector<SampledEnds> ends = found.ends_by_place();
      samplers_.push_back({&recorder, frames, std::move(found.weights), std::move(ends)});
    };
    std::visit(Cases{add, [](const auto& /*left_to_the_neurons_or_the_deliveries*/) {}}, recorder.model);
  }
}

void WeightSamplers::sample(Step step, const SpikeHistory& history) {
  for (const Sampler& sampler : samplers_) {
    if (sampler.frames == nullptr || !sampler.recorder->samples_in(step)) continue;
    double* values = sampler.frames->at(step);
    const std::optional<CatchingUp> modulated =
        catching_up_of(network_, history, std::get<WeightSampler>(sampler.recorder->model).type);
    const auto present = [&](std::size_t at) {
      const SampledEnds& ends = sampler.ends[at];
      return modulated->present_weight({*ends.source, ends.target, ends.delay},
                                       learned_at(*sampler.weights[at]));
    };
    workers_.run([&](Worker worker) {
      for (const Place& place : part_for(worker, workers_.size(), sampler.frames->places())) {
        for (std::size_t at = place.first; at < place.first + place.count; ++at)
          values[at] = modulated ? present(at) : sampler.weights[at]->value;
      }
    });
  }
}

}  // namespace spikemux::sim
