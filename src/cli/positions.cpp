// Prints where a model's neurons lie.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/model/values/names.hpp"
#include "simulator/space/layer.hpp"

namespace spikemux::cli {
namespace {

/// Those with positions, or the one of them with that `name`.
std::vector<const sim::Population*> choose(const sim::Model& model, const std::optional<std::string>& name) {
  std::vector<const sim::Population*> chosen;
  sim::Names known;
  for (const sim::Population& population : model.populations) {
    if (!population.layer) continue;
    known.push_back(population.name);
    if (!name || *name == population.name) chosen.push_back(&population);
  }
  if (known.empty()) throw InputError(fmt::format("no population of {} has positions", model.file.string()));
  if (chosen.empty())
    throw InputError(sim::describe_unknown("population with positions", name.value_or(""), known));
  return chosen;
}

void print_table(std::span<const sim::Population* const> populations) {
  std::size_t columns = 0;
  for (const sim::Population* population : populations)
    columns = std::max(columns, population->layer->points.axes());
  fmt::print(answers(), "id,x,y{}\n", columns == sim::most_axes ? ",z" : "");
  for (const sim::Population* population : populations) {
    const sim::Points& points = population->layer->points;
    for (std::uint32_t place = 0; place < population->neurons.size; ++place) {
      const std::span own(&points.coordinates()[place * points.axes()], points.axes());
      fmt::print(answers(), "{},{}{}\n", population->first_id() + place, fmt::join(own, ","),
                 own.size() < columns ? "," : "");
    }
  }
}

/// A line of JSON, and then the coordinates.
void print_binary(const sim::Population& population) {
  const sim::Layer& layer = *population.layer;
  nlohmann::json json = {
      {"size", population.neurons.size}, {"dimensions", layer.points.axes()}, {"edge_wrap", layer.edge_wrap}};
  for (std::size_t axis = 0; axis < layer.points.axes(); ++axis) {
    json["extent"].push_back(layer.extent[axis]);
    json["lower_left"].push_back(layer.lower_left[axis]);
    json["center"].push_back(layer.lower_left[axis] + layer.extent[axis] / 2);
    if (layer.shape) json["shape"].push_back((*layer.shape)[axis]);
  }
  const std::span bytes = std::as_bytes(layer.points.coordinates());
  fmt::print(answers(), "{}\n{}", json.dump(),
             std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
}

}  // namespace

int positions(const Arguments& arguments) {
  const sim::Model model = sim::load_model(arguments.request.model_file.value(), arguments.request.overrides);
  const std::vector<const sim::Population*> chosen = choose(model, arguments.population);
  if (arguments.binary) {
    for (const sim::Population* population : chosen) print_binary(*population);
  } else {
    print_table(chosen);
  }
  return launch::exit_finished;
}

}  // namespace spikemux::cli
