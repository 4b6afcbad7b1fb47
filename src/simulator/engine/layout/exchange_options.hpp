// What the engine tells the exchange about a model, before anything is drawn.
#pragma once

#include "simulator/engine/layout/input_geometry.hpp"
#include "simulator/engine/layout/row_types.hpp"

namespace spikemux::sim {

/// No connection has a longer delay.
Step delay_bound(const Model& model);
/// One that each of so many processes very likely has, or exceeds.
Step delay_reached(const Model& model, double processes);
/// An estimate.
double mean_delay_steps(const Model& model, const Projection& projection);

/// The core-ns for each delivery that it costs to let all workers append to all queues. Infinite if they
/// cannot.
double lane_cost(const InputGeometry::Process& process, double synapses, double mean_delay,
                 const InputGrid& grid, const DeliveryLimits& limits);

/// The threads that a process's neurons are dealt to: equally many for each worker. Without compression they
/// stay as given, since they then decide what is sent.
Thread even_threads(const EngineOptions& options, Worker workers);

ExchangeOptions exchange_options(const Model& model, const Placement& placement, Worker workers,
                                 const RowTypes& row_types, const EngineOptions& options);

}  // namespace spikemux::sim
