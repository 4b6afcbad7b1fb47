// Counts a model's connections as a run would draw them, and keeps none.
#include <fmt/format.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/affordable_threads.hpp"
#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/wiring/wiring.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::cli {
namespace {

constexpr std::uint64_t targets_at_once = 256;

struct Census {
  std::uint64_t connections = 0;
  Step shortest_delay = max_step;
  Step longest_delay = 0;

  void add(const Census& other) {
    connections += other.connections;
    shortest_delay = std::min(shortest_delay, other.shortest_delay);
    longest_delay = std::max(longest_delay, other.longest_delay);
  }
};

/// Of the targets that this worker takes from `next`.
Census count_onto(std::atomic<std::uint64_t>& next, std::uint64_t neurons, const sim::Wiring& wiring) {
  Census census;
  std::vector<SourceId> targets;
  for (std::uint64_t first = 0; (first = next.fetch_add(targets_at_once)) < neurons;) {
    targets.resize(std::min(targets_at_once, neurons - first));
    std::iota(targets.begin(), targets.end(), static_cast<SourceId>(first));
    wiring.draw(targets, sim::Detail::sources_and_delays, [&](const sim::ConnectionBatch& batch) {
      for (const Step delay : batch.delays) census.add({1, delay, delay});
    });
  }
  return census;
}

nlohmann::ordered_json counted(const sim::Model& model) {
  const sim::Wiring wiring(model, [](SourceId /*target*/) { return true; });
  const auto workers = make_thread_pool(affordable_threads());
  std::vector<Census> parts(workers->size());
  std::atomic<std::uint64_t> next = 0;
  workers->run([&](Worker worker) { parts[worker] = count_onto(next, model.neurons(), wiring); });
  Census all;
  for (const Census& part : parts) all.add(part);
  nlohmann::ordered_json json = {{"connections", all.connections}};
  if (all.connections > 0) json["delay_steps"] = {all.shortest_delay, all.longest_delay};
  return json;
}

nlohmann::ordered_json outlined(const sim::Model& model) {
  double connections = 0;
  Census all;
  for (const sim::Projection& projection : model.projections) {
    const sim::ProjectionBounds bounds = sim::bounds_of(model, projection);
    connections += bounds.expected_connections;
    if (bounds.expected_connections > 0) all.add({0, bounds.min_delay, bounds.max_delay});
  }
  nlohmann::ordered_json json = {{"connections", connections}};
  if (connections > 0) json["delay_steps"] = {all.shortest_delay, all.longest_delay};
  return json;
}

}  // namespace

int census(const Arguments& arguments) {
  const sim::Model model = sim::load_model(arguments.request.model_file.value(), arguments.request.overrides);
  fmt::print(answers(), "{}\n", (arguments.outline ? outlined(model) : counted(model)).dump());
  return launch::exit_finished;
}

}  // namespace spikemux::cli
