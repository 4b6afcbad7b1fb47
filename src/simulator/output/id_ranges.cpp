#include "simulator/output/id_ranges.hpp"

#include <fmt/format.h>

#include <charconv>

#include "simulator/model/values/names.hpp"

namespace spikemux::sim {
namespace {

std::optional<std::uint32_t> id_in(std::string_view text) {
  std::uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(id) : std::nullopt;
}

std::pair<std::uint64_t, std::uint64_t> range_in(std::string_view text, std::string_view option) {
  const std::size_t dash = text.find('-');
  const auto first = id_in(text.substr(0, dash));
  const auto last = dash == std::string_view::npos ? first : id_in(text.substr(dash + 1));
  if (first && last && *first <= *last) return {*first, *last};
  throw InputError(
      fmt::format("{} takes ids and ascending ranges such as 1-100,205, not {}", option, in_quotes(text)));
}

}  // namespace

std::vector<bool> listed_neurons(const Model& model, std::span<const Population> populations,
                                 std::string_view list, std::string_view option) {
  std::vector<bool> is_listed(model.neurons());
  for (std::size_t start = 0, end = 0; start <= list.size(); start = end + 1) {
    end = std::min(list.find(',', start), list.size());
    const auto [first, last] = range_in(list.substr(start, end - start), option);
    for (const std::uint64_t id : {first, last}) {
      if (!neuron_with_id(model, id))
        throw InputError(fmt::format("{}: no neuron has the id {}", option, id));
    }
    for (std::uint64_t id = first; id <= last; ++id) {
      const std::optional<SourceId> neuron = neuron_with_id(model, id);
      if (!neuron) continue;  // such as a device's, between two populations
      if (id < populations.front().first_id() || id > populations.back().last_id())
        throw InputError(fmt::format("{}: neuron {} is not in the chosen population", option, id));
      is_listed[*neuron] = true;
    }
  }
  return is_listed;
}

std::span<const Population> named_populations(const Model& model, const std::optional<std::string>& name) {
  if (!name) return model.populations;
  Names known;
  for (const Population& population : model.populations) {
    if (population.name == *name) return {&population, 1};
    known.push_back(population.name);
  }
  throw InputError(describe_unknown("population", *name, known));
}

}  // namespace spikemux::sim
