#include "simulator/replay/stored_sources.hpp"

#include "simulator/replay/slices.hpp"
#include "simulator/replay/stored_neuron.hpp"
#include "spikemux/run.hpp"

namespace spikemux::sim {

StoredSources::StoredSources(const Model& model, SynapseType type)
    : model_(model), type_(type), sources_(traced_sources(model)[type]), modulations_(model) {
  if (sources_.ranges().empty()) return;
  first_ = sources_.ranges().front().first;
  traces_.assign(sources_.ranges().back().end - first_, initial_trace(model.synapse_types[type]));
}

void StoredSources::load_traces(ItemReader& items, Slices slices) {
  Bytes item;
  const auto load = [&](SourceRange sources) {
    for (SourceId source = sources.first; source < sources.end; ++source) {
      items.read(source, item);
      ByteReader in(StoredNeuron(model_, source, item).traces);
      for (const auto& [type, trace] : read_traces(model_, in)) {
        if (type == type_) traces_[source - first_] = trace;
      }
    }
  };
  for (const SourceRange range : sources_.ranges()) for_each_stretch(slices, range, load);
}

void StoredSources::load_modulation(ItemReader& items) {
  const std::optional<SourceId> transmitter = model_.synapse_types[type_].transmitter;
  if (!transmitter) return;
  Bytes item;
  items.read(*transmitter, item);
  modulations_.load(model_, *transmitter, StoredNeuron(model_, *transmitter, item).modulations);
}

}  // namespace spikemux::sim
