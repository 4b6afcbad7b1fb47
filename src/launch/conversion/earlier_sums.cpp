#include "launch/conversion/earlier_sums.hpp"

#include "launch/conversion/earlier_model.hpp"
#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/state/stored_input.hpp"

namespace spikemux::conversion {
namespace {

/// The quantum of the last plane. The planes before it were today's.
double last_quantum_in(Release edition, const sim::Model& model, const sim::InputGrid& today) {
  constexpr int double_digits = 53, plastic_room = 4;
  const double finest = std::ldexp(1.0, SumGrid::finest_quantum);
  if (edition >= Release::v0_5) return std::max(today.quanta().back(), finest);
  double quantum = today.quantum();
  for (const sim::Projection& each : model.projections) {
    const double smallest = smallest_double_up_to_0_4(model, each);
    if (smallest == sim::infinity) continue;
    const int room = sim::has_trace(model.synapse_types[each.type]) ? plastic_room : 0;
    quantum = std::min(quantum, std::ldexp(1.0, std::ilogb(smallest) + 1 - double_digits - room));
  }
  return std::max(quantum, finest);
}

}  // namespace

bool had_coarser_grid(const sim::Model& model, Release edition) {
  const sim::InputGrid today(model, sim::InputGrid::Extent::plain);
  return last_quantum_in(edition, model, today) > today.quanta().back();
}

std::uint8_t plane_bits_in(Release edition, const sim::Model& model) {
  const sim::InputGrid today(model, sim::InputGrid::Extent::plain);
  const double last = last_quantum_in(edition, model, today);
  const auto coarser = std::ranges::count_if(today.quanta(), [&](double quantum) { return quantum > last; });
  return sim::plane_bits_for(std::min<std::size_t>(coarser + 1, today.planes()));
}

}  // namespace spikemux::conversion
