#include "simulator/replay/round_factors.hpp"

#include "simulator/dynamics/learning/normalizer.hpp"

namespace spikemux::sim {

RoundFactors::RoundFactors(const Model& model, std::size_t positions)
    : model_(model), lists_(has_normalization(model) ? positions : 0) {}

std::size_t RoundFactors::count(const Model& model, Step after, Step last) {
  std::size_t count = 0;
  for (const SynapseTypeSpec& type : model.synapse_types) {
    if (const auto& rounds = type.normalization; rounds && after < last)
      count += rounds->rounds_until(last) - rounds->rounds_until(after);
  }
  return count;
}

std::size_t RoundFactors::stored_bytes(ByteView item) {
  const auto count = ByteReader(item.last(std::min(item.size(), sizeof(std::uint32_t)))).get<std::uint32_t>();
  const std::size_t bytes = count * sizeof(double) + sizeof count;
  if (bytes > item.size()) throw FormatError("a neuron's stored factors of normalization are cut off");
  return bytes;
}

void RoundFactors::keep_last(std::size_t count) {
  for (std::vector<double>& list : lists_)
    list.erase(list.begin(), list.end() - static_cast<std::ptrdiff_t>(std::min(count, list.size())));
}

void RoundFactors::save(std::uint32_t position, ByteWriter& out) const {
  out.raw(std::as_bytes(std::span(lists_[position])));
  out.put(static_cast<std::uint32_t>(lists_[position].size()));
}

void RoundFactors::load(std::uint32_t position, ByteView item, std::size_t least) {
  ByteReader in(item.last(stored_bytes(item)));
  lists_[position].resize(in.rest().size() / sizeof(double));
  if (lists_[position].size() < least) throw FormatError("a neuron lacks factors of normalization");
  for (double& factor : lists_[position]) factor = in.get<double>();
}

std::size_t RoundFactors::age(SynapseType type, Step round, Step last) const {
  const auto is_later = [&](const SynapseTypeSpec& other) {
    return other.normalization && other.normalization->has_round_in(round);
  };
  return count(model_, round, last) +
         std::ranges::count_if(std::span(model_.synapse_types).subspan(type + 1), is_later);
}

}  // namespace spikemux::sim
