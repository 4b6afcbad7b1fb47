#include "simulator/changes/weight_edit.hpp"

#include <fmt/format.h>

#include "simulator/model/given_weights.hpp"
#include "simulator/model/limits.hpp"

namespace spikemux::sim {
namespace {

void check_weight(const SynapseTypeSpec& type, double weight) {
  check_sign(type, type.name, weight);
  if (weight < 0 && !bound_of(type))
    throw InputError(fmt::format("a {} cannot have the negative weight {}", name_of(type.model), weight));
  if (!std::isnan(weight) && !is_valid_weight(weight)) throw InputError(describe_bad_weight(weight));
}

NeuronSet read_set(ByteReader& in) { return {in.get<NeuronRange>(), in.array<SourceId>()}; }

}  // namespace

NeuronSet read_neurons(const Model& model, ByteReader& in) {
  NeuronSet set = read_set(in);
  const bool fits =
      std::uint64_t{set.range.first} + set.range.size <= model.neurons() &&
      std::ranges::all_of(set.listed, [&](SourceId each) { return set.range.contains(each); }) &&
      std::ranges::adjacent_find(set.listed, std::greater_equal()) == set.listed.end();
  if (!fits) throw InputError("synapses must be chosen by ascending neurons of the model");
  return set;
}

SynapseChoice read_choice(const Model& model, ByteReader& in, bool (*is_allowed)(const SynapseTypeSpec&)) {
  const auto type = in.get<std::uint32_t>();
  if (type >= model.synapse_types.size() || !is_allowed(model.synapse_types[type]))
    throw InputError("the synapses of this type have no such value to be read or set one by one");
  return {static_cast<SynapseType>(type), read_neurons(model, in), read_neurons(model, in)};
}

LargestSetWeight::LargestSetWeight(ByteView body) {
  ByteReader in(body);
  type = static_cast<SynapseType>(in.get<std::uint32_t>());
  read_set(in);  // the sources
  read_set(in);  // the targets
  magnitude = std::fmax(0, std::abs(in.get<double>()));
  for (const LearnedWeight& each : in.array<LearnedWeight>())
    magnitude = std::fmax(magnitude, std::abs(each.weight));
}

WeightEdit::WeightEdit(const Model& model, ByteView body) {
  ByteReader in(body);
  choice_ = read_choice(model, in);
  const SynapseTypeSpec& type = model.synapse_types[choice_.type];
  check_weight(type, for_all_ = in.get<double>());
  listed_ = in.array<LearnedWeight>();
  for (const LearnedWeight& each : listed_) check_weight(type, each.weight);
  if (!std::ranges::is_sorted(listed_, {}, &LearnedWeight::key))
    throw InputError("weights must be sorted by source, target and port");
  seen_.resize(listed_.size());
}

void WeightEdit::apply(const LearnedWeight& synapse, double& weight) {
  const auto is_own = [&](std::size_t at) {
    return at < listed_.size() && listed_[at].key() == synapse.key();
  };
  std::size_t at =
      std::ranges::lower_bound(listed_, synapse.key(), {}, &LearnedWeight::key) - listed_.begin();
  if (is_own(at)) at += seen_[at]++;
  const double given = is_own(at) ? listed_[at].weight : for_all_;
  if (!std::isnan(given)) weight = first_weight(given);
}

}  // namespace spikemux::sim
