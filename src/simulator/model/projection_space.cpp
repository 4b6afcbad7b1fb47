#include "simulator/model/projection_space.hpp"

#include <fmt/format.h>

#include "simulator/model/pair_inputs.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {

double space_bytes(const Model& model) {
  std::set<const void*> counted;
  std::size_t bytes = 0;
  const auto count = [&](auto array) {
    bytes += counted.insert(array.data()).second ? array.size_bytes() : 0;
  };
  for (const Population& population : model.populations) {
    if (population.layer) count(population.layer->points.coordinates());
  }
  for (const Projection& projection : model.projections) {
    if (const Search* search = search_of(projection)) {
      count(search->pool().points->coordinates());
      count(std::span(search->index().neurons));
      count(std::span(search->index().starts));
      count(std::span(search->index().listed));
    }
  }
  return static_cast<double>(bytes);
}

std::unique_ptr<PartnerFinder> make_partner_finder(const Projection& projection, const Search& search,
                                                   const RandomKey& key) {
  RandomKey kernel_key = key;
  kernel_key.purpose = Purpose::connection_probability;
  auto kernel = [&projection, &search, kernel_key, inputs = std::vector<Column<double>>()](
                    const Sites& sites, const SourceId* partners, Column<double>& values) mutable {
    const Expression* expression = projection.varying_probability.get();
    if (expression == nullptr) {
      std::fill_n(values.begin(), sites.size, projection.probability);
      return;
    }
    Pairs pairs = {{partners, sites.size}, {sites.neurons.data(), sites.size}};
    if (search.sources_seek) std::swap(pairs.sources, pairs.targets);
    fill_pair_inputs(projection, &search.geometry, *expression, pairs, inputs);
    try {
      expression->evaluate(kernel_key, sites, inputs, values);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", projection.origin, error.what()));
    }
  };
  return std::make_unique<PartnerFinder>(search, std::move(kernel), key);
}

}  // namespace spikemux::sim
